#include "host/appender/node_link.h"

#include <algorithm>

#include "runtime/base/probe.h"

namespace millpond::appender {
namespace {

constexpr Duration kSilenceIsFailure = 1s;
// Changing logs sends everything again, which is the last thing that a congested link needs.
constexpr Duration kSilenceIfCongested = 10s;
constexpr Duration kRenewTimeout = 1s;
constexpr Duration kAppendTimeout = 3s;
constexpr Duration kReconnectPause = 100ms;
// Allows this host's clock to run a tenth slower than the node's.
constexpr Duration kUsableLease = log::kLease * 9 / 10;

}  // namespace

std::string log_address(const cluster::Directory& directory, NodeId node) {
  const pb::NodeView* view = directory.node(node);
  if (view == nullptr) throw Error(Code::kUnavailable, "node {:x} is not registered", node);
  return view->node().log_address();
}

NodeLink::NodeLink(Shared& shared, NodeId node)
    : shared_(shared), node_(node), created_(env().now()), tasks_(env()) {
  router_.on(log::kAcks, [this](const auto& /*from*/, const Bytes& acks) { on_acks(acks); });
  router_.on(log::kDestageWanted, [this](const auto& /*from*/, const pb::DestageWanted& wanted) {
    for (const DiskId disk : wanted.disks()) {
      const auto found = shared_.tenants.find(disk);
      if (found != shared_.tenants.end()) found->second->on_destage_wanted();
    }
  });
  tasks_.spawn(keep_connected());
  tasks_.spawn(keep_renewing());
}

NodeLink::~NodeLink() {
  shared_.credits.set_grant(node_, {});
  if (connection_) connection_->close();
}

bool NodeLink::alive() const {
  const Time now = env().now();
  const pb::NodeView* view = shared_.directory.node(node_);
  const bool is_excused = shared_.window.is_congested() && view != nullptr && view->up();
  return accepting_ && now < heard_ + (is_excused ? kSilenceIfCongested : kSilenceIsFailure);
}

bool NodeLink::untried() const { return !tried_ && env().now() < created_ + kSilenceIsFailure; }

bool NodeLink::lagging(Time now, Duration patience) const {
  return shared_.ailing_spare == node_ || standing_.is_avoided(now) ||
         (unanswered_ > 0 && now > progress_ + patience);
}

void NodeLink::mark_late() {
  if (standing_.failed(env().now())) probe("appender.node_late");
}

void NodeLink::note_copy(Time now, Duration took, Duration rival) {
  if (shared_.window.is_congested()) return;
  if (standing_.answered(now, took, rival)) probe("appender.node_slow");
}

void NodeLink::append(ByteSpan preamble, const Bytes& data, const Bytes& packed) {
  if (unanswered_++ == 0) progress_ = env().now();
  const bool packs = unpacks_ && !packed.empty();
  connection_->notify_bytes((packs ? log::kAppendPacked : log::kAppend).id, preamble,
                            {packs ? packed : data});
}

void NodeLink::release(const pb::Release& release) {
  if (connected()) connection_->notify(log::kRelease, release);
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
      co_await renewal_due_.wait_until(next_renewal(env().now()));
    }
  }
}

Task<> NodeLink::renew() {
  pb::RenewRequest request;
  request.set_session(shared_.session);
  request.set_weight(shared_.credits.weight());
  request.set_waiting(shared_.credits.are_waited_for());
  for (const auto& [disk, tenant] : shared_.tenants) {
    if (!tenant->uses(*this)) continue;
    pb::Tenure& tenure = *request.add_disks();
    tenure.set_disk(disk);
    tenure.set_term(tenant->term());
  }
  const Time asked = env().now();
  const pb::RenewReply reply =
      co_await shared_.network.peer(address()).call(log::kRenew, request, kRenewTimeout);
  if (reply.node() != node_ || reply.boot().size() != log::kBootIdBytes) {
    throw Error(Code::kUnavailable, "another node has taken the address of node {:x}", node_);
  }
  if (!alive() || reply.boot() != boot_) shared_.news.notify_all();
  boot_ = reply.boot();
  accepting_ = reply.accepting();
  unpacks_ = reply.unpacks();
  if (reply.window() != 0) window_ = reply.window();
  heard_ = env().now();
  const admission::Grant grant{.share = reply.share(), .burst = reply.burst()};
  shared_.credits.set_grant(node_, shared_.ailing_spare == node_ ? admission::Grant() : grant);

  const auto tenant_of = [this](const pb::Tenure& tenure) -> Tenant* {
    const auto found = shared_.tenants.find(tenure.disk());
    const bool same = found != shared_.tenants.end() && found->second->term() == tenure.term();
    return same ? found->second : nullptr;
  };
  // A fenced tenant leaves the table, and so gets no lease below.
  for (const pb::Tenure& tenure : reply.fenced()) {
    if (Tenant* tenant = tenant_of(tenure)) tenant->on_fenced();
  }
  for (const pb::Tenure& tenure : request.disks()) {
    if (Tenant* tenant = tenant_of(tenure)) tenant->on_lease(*this, asked + kUsableLease);
  }
}

Task<> NodeLink::keep_connected() {
  for (;;) {
    co_await attempt(watch_connection());
    if (connection_) set_connection(nullptr);
    co_await env().sleep(kReconnectPause);
  }
}

Task<> NodeLink::watch_connection() {
  set_connection(co_await shared_.network.connect(address(), &router_));
  while (connected() && (unanswered_ == 0 || env().now() < progress_ + kAppendTimeout)) {
    if (unanswered_ > 0) {
      pb::StillHere here;
      here.set_session(shared_.session);
      connection_->notify(log::kStillHere, here);
    }
    co_await env().sleep_until(next_renewal(env().now()));
  }
}

void NodeLink::set_connection(std::shared_ptr<rpc::Connection> connection) {
  if (connection_) connection_->close();
  connection_ = std::move(connection);
  unanswered_ = 0;
  for (const auto& [disk, tenant] : shared_.tenants) tenant->on_reconnect(*this);
}

void NodeLink::on_acks(const Bytes& message) {
  progress_ = env().now();
  for (const log::Ack& ack : log::decode_acks(message)) {
    if (unanswered_ > 0) --unanswered_;
    if (ack.verdict == log::Verdict::kDurable) heard_ = progress_;
    const auto found = shared_.tenants.find(ack.disk);
    if (found != shared_.tenants.end()) found->second->on_ack(*this, ack);
  }
}

}  // namespace millpond::appender
