#include "host/appender/node_link.h"

#include <algorithm>
#include <ranges>

#include "runtime/base/probe.h"

namespace millpond::appender {
namespace {

constexpr Duration kManagerSilence = 5s;
// Longer than a host rests between heartbeats.
constexpr Duration kStrandedAfter = 1500ms;
constexpr Duration kSilenceIsFailure = 1s;
// Changing logs sends everything again, which is the last thing that a full link needs.
constexpr Duration kSilenceIfCrowded = 10s;
constexpr Duration kLongQueue = 40ms;
constexpr Duration kRenewTimeout = 1s;
constexpr double kRecordsRemembered = 4096;
constexpr int kLaterThanRivalBy = 4;
constexpr double kUsualLateShareIfCrowded = 0.06;
constexpr Duration kBetweenRefusedAsks = 20ms;

void add_ownership(pb::RenewRequest& request, DiskId disk, uint32_t term) {
  pb::Ownership& ownership = *request.add_disks();
  ownership.set_disk(disk);
  ownership.set_term(term);
}

}  // namespace

std::string log_address(const cluster::Directory& directory, NodeId node) {
  const pb::NodeView* view = directory.node(node);
  if (view == nullptr) throw Error(Code::kUnavailable, "node {:x} is not registered", node);
  return view->node().log_address();
}

NodeLink::NodeLink(Shared& shared, NodeId node)
    : shared_(shared),
      node_(node),
      created_(env().now()),
      line_(shared.network, shared.session, shared.ticks, events([this] { on_reconnect(); })),
      tasks_(env()) {
  tasks_.spawn(keep_renewing());
  tasks_.spawn(keep_asking_for_room());
}

NodeLink::~NodeLink() { shared_.credits.set_grant(node_, {}); }

Line::Events NodeLink::events(std::function<void()> reconnected) {
  const auto destage = [this](DiskId disk) {
    const auto found = shared_.holders.find(disk);
    if (found != shared_.holders.end()) found->second->on_destage_wanted();
  };
  return {.address = [this] { return address(); },
          .answered = [this](const log::Ack& ack, Time now) { on_ack(ack, now); },
          .destage_wanted = destage,
          .reconnected = std::move(reconnected)};
}

bool NodeLink::alive() const {
  const Time now = env().now();
  const pb::NodeView* view = shared_.directory.node(node_);
  // A node that has been given up stays so until it answers.
  const bool is_excused =
      shared_.window.crowded_since() < heard_ + kSilenceIsFailure && view != nullptr && view->up();
  return accepting_ && now < heard_ + (is_excused ? kSilenceIfCrowded : kSilenceIsFailure);
}

bool NodeLink::untried() const { return !tried_ && env().now() < created_ + kSilenceIsFailure; }

bool NodeLink::lagging(Time now, Duration patience) const {
  return shared_.ailing_spare == node_ || shared_.lossy == node_ || standing_.is_avoided(now) ||
         is_silent(now, patience) ||
         (shared_.window.is_jittery() && line_.behind_by(now) > patience);
}

bool NodeLink::is_silent(Time now, Duration patience) const {
  return line_.is_silent(now, patience) || (express_ && express_->is_silent(now, patience));
}

// What goes round a log must be sent to its node at destage after all. So lateness that is common
// to the nodes is held against none.
void NodeLink::note_timeliness(bool is_late, double rival_late_share) {
  late_share_ += ((is_late ? 1 : 0) - late_share_) / kRecordsRemembered;
  const double usual = shared_.window.is_crowded() ? kUsualLateShareIfCrowded : 0;
  if (is_late && late_share_ > kLaterThanRivalBy * std::max(rival_late_share, usual)) mark_late();
}

void NodeLink::mark_late() {
  if (!standing_.failed(env().now())) return;
  probe("appender.node_late");
  shared_.directory.suspect(node_);
}

void NodeLink::note_copy(Time now, Duration took, Duration rival) {
  // Its queue is growing, and the counts of lateness would take seconds to say so.
  if (!shared_.window.is_congested() && took > kLongQueue && rival < took / kLaterThanRivalBy) {
    // To suspect it would have its link measured, and so filled further.
    if (standing_.failed(now)) probe("appender.node_queues");
    return;
  }
  if (shared_.window.is_crowded()) return;
  if (!standing_.answered(now, took, rival)) return;
  probe("appender.node_slow");
  shared_.directory.suspect(node_);
}

bool NodeLink::append(ByteSpan preamble, const Bytes& rest, size_t records, bool is_light) {
  if (is_light && !express_) {
    // Its first connection has lost nothing, and must not make every disk send its records again.
    express_.emplace(shared_.network, shared_.session, shared_.ticks, events([this] {
                       if (!express_->connected()) on_reconnect();
                     }));
  }
  const bool passes =
      is_light && express_->connected() && express_->unanswered() < line_.unanswered();
  if (passes) probe("appender.passed_queue");
  Line& line = passes ? *express_ : line_;
  line.tell_of_manager(shared_.directory.confirmed_at());
  line.append(preamble, rest, records);
  return passes;
}

void NodeLink::renew_now() {
  renewal_wanted_ = true;
  renewal_due_.notify_all();
}

Task<> NodeLink::keep_renewing() {
  for (;;) {
    renewal_wanted_ = false;
    const Result<> renewed = co_await attempt(renew());
    tried_ = true;
    if (!renewed) {
      if (!alive()) shared_.credits.set_grant(node_, {});
      co_await env().sleep(kReconnectPause);
    } else if (!renewal_wanted_) {
      co_await renewal_due_.wait_until(shared_.ticks.next(env().now(), kRenewEvery));
    }
  }
}

uint64_t& NodeLink::stranded() {
  const Time since = shared_.pool_stalled_since();
  if (std::exchange(stall_, since) != since || since == kNever) stranded_ = 0;
  return stranded_;
}

void NodeLink::take_room(uint64_t data_bytes) {
  room_.take(log::room_for(data_bytes));
  stranded() += data_bytes;
  if (room_.runs_short()) room_due_.notify_all();
}

void NodeLink::want_room(uint64_t data_bytes) {
  room_.want(log::room_for(data_bytes));
  room_due_.notify_all();
}

Task<> NodeLink::keep_asking_for_room() {
  for (;;) {
    while (!room_.runs_short()) co_await room_due_.wait();
    pb::RenewRequest request = empty_request();
    const Result<pb::RenewReply> reply = co_await attempt(call(request));
    if (!reply || reply->room() < request.room().wanted())
      co_await env().sleep(kBetweenRefusedAsks);
  }
}

Task<log::Confirmation> NodeLink::confirm_by_call(log::Confirmation asked) {
  pb::RenewRequest request = empty_request();
  for (const log::Confirmation::Disk& disk : asked.disks)
    add_ownership(request, disk.id, disk.term);
  const pb::RenewReply reply = co_await call(request);
  std::ranges::copy(reply.boot(), asked.head.boot.begin());
  for (const pb::Ownership& fenced : reply.fenced()) {
    for (log::Confirmation::Disk& disk : asked.disks) {
      if (disk.id == fenced.disk()) disk.is_fenced = 1;
    }
  }
  co_return asked;
}

// A log takes these from every request.
pb::RenewRequest NodeLink::empty_request() const {
  pb::RenewRequest request;
  request.set_session(shared_.session);
  request.set_confirms_reads(shared_.confirms_reads);
  request.set_weight(shared_.credits.weight());
  request.set_hears_manager(env().now() - kManagerSilence < shared_.directory.confirmed_at() &&
                            shared_.reaches_pool());
  request.set_stranded(shared_.lacks_logs && !shared_.holders.empty() &&
                       env().now() - kStrandedAfter >= shared_.directory.confirmed_at());
  return request;
}

Task<pb::RenewReply> NodeLink::call(pb::RenewRequest& request) {
  uint64_t on_the_way = 0;
  for (const LeaseHolder* holder : shared_.appending | std::views::values)
    on_the_way += holder->on_the_way_to(*this);
  request.mutable_room()->set_link(id_);
  request.mutable_room()->set_on_the_way(on_the_way);
  request.mutable_room()->set_stranded(stranded());
  const uint64_t asked_at = room_.ask(*request.mutable_room());
  rpc::Caller& node = shared_.network.peer(address());
  for (const pb::Ownership& ownership : request.disks())
    node.vouch(log::right_to(ownership.disk(), ownership.term()));
  pb::RenewReply reply = co_await node.call(log::kRenew, request, kRenewTimeout);
  if (reply.node() != node_ || reply.boot().size() != log::kBootIdBytes) {
    throw Error(Code::kUnavailable, "another node has taken the address of node {:x}", node_);
  }
  room_.on_reply(asked_at, reply);
  if (room_.has(log::room_for(0))) shared_.room_promised.notify_all();
  co_return reply;
}

Task<> NodeLink::renew() {
  pb::RenewRequest request = empty_request();
  shared_.credits.add_loads(request, has_tenants_);
  if (has_tenants_) {
    shared_.writes.add_loads(request);
    shared_.reads.add_loads(request);
  }
  request.set_waiting(shared_.credits.are_waited_for());
  request.set_lowest(request.waiting() && shared_.credits.is_lowest(node_));
  request.set_queued_us(static_cast<uint32_t>(shared_.window.queued() / 1us));
  for (const auto& [disk, holder] : shared_.holders) {
    if (!holder->uses(*this)) continue;
    add_ownership(request, disk, holder->term());
    if (std::optional<pb::Mark> mark = holder->mark()) *request.add_marks() = std::move(*mark);
  }
  const Time asked = env().now();
  const Lease lease = Lease::asked(asked, ++shared_.renewals);
  const pb::RenewReply reply = co_await call(request);
  if (!alive() || reply.boot() != boot_) shared_.news.notify_all();
  boot_ = reply.boot();
  renewing_on_ = shared_.network.connection_to(address());
  log_id_ = reply.log();
  accepting_ = reply.accepting();
  if (reply.window() != 0) window_ = reply.window();
  heard_ = env().now();
  const admission::Grant credits{
      .share = reply.share(), .burst = reply.burst(), .light_rate = reply.light_rate()};
  shared_.credits.set_grant(node_, shared_.ailing_spare == node_ ? admission::Grant() : credits);
  shared_.credits.set_boosts(node_, request, reply);
  has_tenants_ = reply.has_tenants();
  if (has_tenants_) share_queues(request, reply);
  grant(request, reply, lease);
}

void NodeLink::share_queues(const pb::RenewRequest& request, const pb::RenewReply& reply) {
  shared_.window.note_tenants(env().now());
  if (!shared_.reads.is_engaged() && shared_.are_reads_queueing()) shared_.reads.engage();
  shared_.writes.set_boosts(request, reply);
  shared_.reads.set_boosts(request, reply);
}

LeaseHolder* NodeLink::holder_of(DiskId disk, uint32_t term) const {
  const auto found = shared_.holders.find(disk);
  return found != shared_.holders.end() && found->second->term() == term ? found->second : nullptr;
}

void NodeLink::grant(const pb::RenewRequest& request, const pb::RenewReply& reply, Lease lease) {
  // A fenced holder leaves the table, and so gets no lease below.
  for (const pb::Ownership& ownership : reply.fenced()) {
    if (LeaseHolder* holder = holder_of(ownership.disk(), ownership.term())) holder->on_fenced();
  }
  for (const pb::Ownership& ownership : request.disks()) {
    if (LeaseHolder* holder = holder_of(ownership.disk(), ownership.term()))
      holder->on_lease(*this, lease);
  }
}

void NodeLink::on_reconnect() {
  for (const auto& [disk, holder] : shared_.holders) holder->on_reconnect(*this);
}

void NodeLink::on_ack(const log::Ack& ack, Time now) {
  if (ack.verdict == log::Verdict::kDurable) heard_ = now;
  const auto found = shared_.holders.find(ack.disk);
  if (found != shared_.holders.end()) found->second->on_ack(*this, ack, now);
}

}  // namespace millpond::appender
