#include "host/appender/appender.h"

#include <algorithm>
#include <array>
#include <bit>

#include "protocol/cluster/level.h"
#include "runtime/base/probe.h"

namespace millpond::appender {
namespace {

constexpr size_t kMostPendingRecords = 512;
// The rest of a disk's writes wait unnumbered, where they can still be refused.
constexpr size_t kMostHeldRecords = 4;
constexpr Duration kResendEvery = 50ms;
constexpr Duration kHedgedRegardlessAfter = 1s;
constexpr Duration kLongestSilence = 50ms;
constexpr Duration kAnswersOfOneTurn = 1ms;
constexpr Duration kWedgedAfter = 5s;
// A wedged disk would take back the room that it frees, before the disk that needs it had tried.
constexpr Duration kFreedRoomLeftFor = 500ms;

auto preamble(const BootId& boot, const log::RecordHeader& header) {
  std::array<uint8_t, log::kBootIdBytes + sizeof header> bytes;
  std::ranges::copy(bytes_of(header), std::copy_n(boot.data(), log::kBootIdBytes, bytes.begin()));
  return bytes;
}

}  // namespace

Appender::Appender(Links& links, DiskId disk, const pb::Epoch& epoch, Seq acknowledged,
                   Events events)
    : links_(links),
      disk_(disk),
      copies_(links.copies()),
      events_(std::move(events)),
      inherited_or_destaged_(acknowledged),
      acknowledged_(acknowledged),
      tasks_(links.env()) {
  CHECK(links_.holders().emplace(disk_, static_cast<LeaseHolder*>(this)).second);
  use_epoch(epoch);
  tasks_.spawn(keep_hedging());
}

Appender::~Appender() { stop(); }

void Appender::stop() {
  if (std::exchange(stopped_, true)) return;
  links_.holders().erase(disk_);
  links_.appending_holders().erase(disk_);
  for (Pending& pending : pending_) pending.done.notify_all();
  pending_.clear();
  held_ = 0;
  leased_.notify_all();
}

bool Appender::wants_new_epoch() const {
  return links_.outdated(epoch_.members()) || (wedged_ && links_.has_log_set());
}

void Appender::use_epoch(const pb::Epoch& epoch) {
  CHECK(static_cast<size_t>(epoch.members_size()) <= MemberSet().size());
  std::vector<Member> members;
  for (const pb::Member& named : epoch.members()) {
    Member member{.link = links_.to(named.node()), .boot = named.boot()};
    // A lease is for a disk and a term, and so outlasts the epoch.
    const size_t before = index_of(*member.link);
    if (before < members_.size() && members_[before].boot == member.boot) {
      member.lease = members_[before].lease;
    } else {
      member.link->renew_now();
    }
    members.push_back(std::move(member));
  }
  members_ = std::move(members);
  epoch_ = epoch;
  front_refused_since_ = kNever;
  const bool was_wedged = std::exchange(wedged_, false);
  update_lease();
  for (Pending& pending : pending_) {
    if (pending.is_held) break;
    probe("appender.resent_in_new_epoch");
    if (!was_wedged) {
      launch(pending);
      continue;
    }
    prepare(pending, links_.env().now());
    pending.first_choices = {};
    pending.hedge_at = pending.sent_at + kFreedRoomLeftFor;
  }
}

uint64_t Appender::window() const {
  uint64_t window = Window::kMostBytes;
  for (const Member& member : members_) window = std::min(window, member.link->window());
  return window;
}

bool Appender::has_room(std::span<const log::Record> ahead) const {
  if (pending_.empty() && ahead.empty()) return true;
  if (must_hold() && held_ + ahead.size() >= kMostHeldRecords) return false;
  uint64_t bytes = pending_bytes_;
  for (const log::Record& record : ahead) bytes += record.data.size();
  return bytes < std::min(window(), links_.window().bytes()) &&
         pending_.size() + ahead.size() < kMostPendingRecords &&
         (pending_.empty() ||
          links_.env().now() < pending_.front().sent_at + links_.window().longest_wait());
}

bool Appender::find_log_room(uint64_t data_bytes) {
  size_t answering = 0;
  size_t roomy = 0;
  for (const Member& member : members_) {
    if (!member.reachable() || !member.link->alive()) continue;
    ++answering;
    if (member.link->has_room(data_bytes)) {
      ++roomy;
    } else {
      member.link->want_room(data_bytes);
    }
  }
  return roomy >= std::min(answering, copies_);
}

uint64_t Appender::on_the_way_to(const NodeLink& link) const {
  const size_t index = index_of(link);
  uint64_t bytes = 0;
  for (const Pending& pending : pending_) {
    if (pending.is_held || (pending.sent[index] && !pending.durable[index]))
      bytes += log::room_for(pending.record.data.size());
  }
  return bytes;
}

Seq Appender::append(log::Record record) {
  begin_appending();
  Pending& pending = number(std::move(record), links_.env().now());
  if (must_hold()) {
    pending.is_held = true;
    pending.sent_at = pending.appended_at;
    if (held_++ == 0) tasks_.spawn(launch_held());
  } else {
    launch(pending);
  }
  pending.is_fresh = false;
  return numbered();
}

Task<> Appender::launch_held() {
  const auto first_held = [this] { return &pending_[pending_.size() - held_]; };
  while (held_ > 0) {
    admission::FairQueue::Place place = co_await flow_->enter(first_held()->record.data.size());
    if (stopped_) co_return;
    Pending& pending = *first_held();
    --held_;
    pending.is_held = false;
    pending.place = std::move(place);
    launch(pending);
  }
}

// Only the first sending is together. On a crowded link not even that is, since each record's way
// is chosen by itself there.
void Appender::append(log::Run run) {
  const size_t count = run.records.size();
  if (count == 1 || links_.window().is_crowded() || must_hold() ||
      links_.directory().view().level() < cluster::kTenantsLevel) {
    for (log::Record& record : run.records) append(std::move(record));
    return;
  }
  begin_appending();
  const Time now = links_.env().now();
  const MemberSet chosen = choose({}, copies_, now);
  if (chosen[copies_]) probe("appender.diverted");
  bool all_sound = true;
  for (log::Record& record : run.records) {
    Pending& pending = number(std::move(record), now);
    all_sound &= is_sound(pending);
    pending.is_fresh = false;
    prepare(pending, now);
    run.set_header(pending.record);
  }
  if (!all_sound) return;
  const auto first = pending_.end() - static_cast<ptrdiff_t>(count);
  for (auto at = first; at != pending_.end(); ++at) at->sent = at->first_choices = chosen;
  for (size_t i = 0; i < members_.size(); ++i) {
    if (!chosen[i]) continue;
    members_[i].link->append(preamble(members_[i].boot, first->record.header),
                             run.after_first_header(), count, /*is_light=*/false);
  }
}

void Appender::begin_appending() {
  check_running();
  if (!pending_.empty()) return;
  links_.appending_holders().emplace(disk_, static_cast<LeaseHolder*>(this));
  busy_or_idle_.notify_all();
}

Appender::Pending& Appender::number(log::Record record, Time now) {
  for (const Member& member : members_) member.link->take_room(record.data.size());
  record.header.disk = disk_;
  record.header.seq = numbered() + 1;
  pending_bytes_ += record.data.size();
  Pending& pending = pending_.emplace_back();
  pending.is_light = links_.window().is_crowded() &&
                     links_.write_rates().is_light(write_rate_, now, record.data.size());
  pending.is_fresh = log::data_checksum_of(record.data) == record.header.data_checksum;
  pending.record = std::move(record);
  pending.appended_at = now;
  return pending;
}

Task<> Appender::wait_for(Seq seq) {
  if (seq > acknowledged_ && !stopped_) co_await pending_[seq - acknowledged_ - 1].done.wait();
  if (seq > acknowledged_) check_running();
}

uint64_t Appender::ask_to_confirm() {
  if (!links_.confirms_reads()) return 0;
  links_.confirmations().ask(disk_);
  return links_.renewals() + 1;
}

Task<> Appender::wait_for_lease(uint64_t least_renewal) {
  const TimedWait timed(links_.env(), {.queue = Queue::kLease, .disk = disk_});
  while (!has_lease() || !is_granted(least_renewal)) {
    check_running();
    co_await leased_.wait();
  }
}

void Appender::check_running() const {
  if (stopped_) throw Error(Code::kFenced, "this host no longer owns the disk");
}

size_t Appender::index_of(const NodeLink& link) const {
  const auto is_link = [&](const Member& member) { return member.link.get() == &link; };
  return std::ranges::find_if(members_, is_link) - members_.begin();
}

LeaseHolder::Logs Appender::logs() const {
  Logs logs;
  for (const Member& member : members_) {
    if (member.may_be_same_boot()) logs.push_back(member.link.get());
  }
  return logs;
}

std::optional<pb::Mark> Appender::mark() const {
  if (acknowledged_ <= inherited_or_destaged_) return std::nullopt;
  pb::Mark mark;
  mark.set_disk(disk_);
  mark.set_epoch(epoch_.id());
  mark.set_acknowledged(acknowledged_);
  return mark;
}

void Appender::on_lease(const NodeLink& link, Lease lease) {
  const size_t index = index_of(link);
  if (index == members_.size() || members_[index].boot != link.boot()) return;
  members_[index].lease = std::ranges::max(members_[index].lease, lease, {}, &Lease::renewal);
  update_lease();
}

// The lease lasts while `copies` members' grants do.
void Appender::update_lease() {
  absl::InlinedVector<Lease, 4> grants;
  for (const Member& member : members_) grants.push_back(member.lease);
  std::ranges::sort(grants, std::greater(), &Lease::renewal);
  const Lease before = std::exchange(lease_, grants[copies_ - 1]);
  if (lease_.renewal != before.renewal) leased_.notify_all();
}

void Appender::on_fenced() {
  probe("appender.fenced");
  stop();
  events_.fenced();
}

void Appender::prepare(Pending& pending, Time now) {
  log::RecordHeader& header = pending.record.header;
  header.epoch = epoch_.id();
  header.mark = acknowledged_;
  log::seal(header);
  pending.sent = pending.durable = {};
  pending.was_judged = false;
  pending.sent_at = now;
  pending.hedge_at = now + links_.hedge_delay();
}

void Appender::launch(Pending& pending) {
  prepare(pending, links_.env().now());
  send_until(pending, copies_);
  pending.first_choices = pending.sent;
  if (pending.sent[copies_]) probe("appender.diverted");
}

// A log closes the link of all this host's disks when a record fails its checksum.
bool Appender::is_sound(Pending& pending) {
  if (pending.is_fresh) return true;
  const auto& [header, data] = pending.record;
  if (log::data_checksum_of(data) == header.data_checksum) return true;
  spoiled_ = true;
  busy_or_idle_.notify_all();
  return false;
}

// More members, those that keep up first, until they are `wanted` together with those in `sent`.
MemberSet Appender::choose(MemberSet sent, size_t wanted, Time now) const {
  MemberSet all = sent;
  absl::InlinedVector<std::pair<Duration, size_t>, 4> laggards;
  for (size_t i = 0; i < members_.size() && all.count() < wanted; ++i) {
    if (all[i] || !members_[i].reachable()) continue;
    const NodeLink& link = *members_[i].link;
    all[i] = !link.lagging(now, links_.hedge_delay());
    if (!all[i])
      laggards.emplace_back(links_.window().is_jittery() ? link.line().behind_by(now) : 0ns, i);
  }
  std::ranges::sort(laggards);
  for (const auto& [behind, i] : laggards) all[i] = all.count() < wanted;
  return all & ~sent;
}

void Appender::send_until(Pending& pending, size_t wanted) {
  if (pending.is_held) return;
  // A full log still takes the record that follows its own mark.
  log::RecordHeader& header = pending.record.header;
  if (std::exchange(header.mark, acknowledged_) != acknowledged_) log::seal(header);
  const MemberSet chosen = choose(pending.sent, wanted, links_.env().now());
  if (chosen.none() || !is_sound(pending)) return;
  for (size_t i = 0; i < members_.size(); ++i) {
    if (!chosen[i]) continue;
    pending.passes_queue |= members_[i].link->append(preamble(members_[i].boot, header),
                                                     pending.record.data, 1, pending.is_light);
  }
  pending.sent |= chosen;
}

void Appender::on_ack(NodeLink& link, const log::Ack& ack, Time now) {
  const size_t index = index_of(link);
  if (ack.epoch != epoch_.id() || index == members_.size()) return;
  if (ack.verdict == log::Verdict::kFenced) return on_fenced();
  if (ack.seq <= acknowledged_ || ack.seq > numbered()) return;
  Pending& pending = pending_[ack.seq - acknowledged_ - 1];
  if (pending.is_held) return;
  if (ack.verdict != log::Verdict::kDurable) {
    probe("appender.refused");
    pending.sent[index] = pending.durable[index];
    link.mark_late();
    if (ack.verdict != log::Verdict::kFull) {
      link.renew_now();
    } else {
      links_.window().note_refusal(pending_bytes_);
      if (ack.seq == acknowledged_ + 1) note_front_refused();
    }
    return;
  }
  if (pending.durable.none()) {
    pending.first_copy_took = now - pending.sent_at;
    if (!pending.passes_queue) links_.appending().note_answer(now, pending.first_copy_took);
  }
  if (pending.first_choices[index])
    link.note_copy(now, now - pending.sent_at, pending.first_copy_took);
  pending.durable.set(index);
  if (pending.durable.count() < copies_) {
    // If this copy was late too, the delay was probably not the other node's, which gets as long
    // again. But stalls end at random, so one that has lasted long is no nearer its end.
    const Duration patience = links_.window().is_jittery()
                                  ? kAnswersOfOneTurn
                                  : std::max(links_.hedge_delay() / 2, now - pending.sent_at);
    pending.hedge_at = std::max(pending.hedge_at, now + patience);
    return;
  }
  pending.place = nullptr;
  if (!pending.passes_queue)
    links_.window().note_answer(now, now - pending.sent_at, pending_bytes_);
  judge(pending);
  const MemberSet overtaken = pending.first_choices & ~pending.durable;
  NodeId awaited = link.node();
  for (size_t i = 0; i < members_.size(); ++i) {
    if (overtaken[i]) awaited = members_[i].link->node();
  }
  links_.env().waits().note({.queue = Queue::kLog,
                             .disk = disk_,
                             .peer = awaited,
                             .began = pending.appended_at,
                             .ended = now});
  advance();
}

// Once for each record: when it has its copies, or before, if it is late and gets no hedge.
void Appender::judge(Pending& pending) {
  if (std::exchange(pending.was_judged, true)) return;
  double rival_share = 0;
  for (size_t i = 0; i < members_.size(); ++i) {
    if (pending.durable[i]) rival_share = std::max(rival_share, members_[i].link->late_share());
  }
  for (size_t i = 0; i < members_.size(); ++i) {
    if (pending.first_choices[i])
      members_[i].link->note_timeliness(!pending.durable[i], rival_share);
  }
}

// A prompt first copy shows that links are not full, unless the fair queue has made it so.
bool Appender::awaits_a_silent_log(const Pending& pending, Time now) const {
  const MemberSet awaited = pending.sent & ~pending.durable;
  if (must_hold() || pending.sent.count() != copies_ || awaited.count() != 1 ||
      pending.first_copy_took > kLongestSilence / 2) {
    return false;
  }
  return members_[std::countr_zero(awaited.to_ulong())].link->is_silent(now, kLongestSilence);
}

// With the budget spent, a member that is still answering is waited for, unless it alone is slow
// and new records go round it. Jitter needs no budget, only a spare that is no further behind.
bool Appender::is_worth_a_hedge(const Pending& pending, Time now) const {
  const Duration waited = now - pending.sent_at;
  if (waited > kHedgedRegardlessAfter) return true;
  if (links_.window().is_jittery()) {
    const auto spare = static_cast<size_t>(std::countr_one(pending.sent.to_ulong()));
    return spare < members_.size() && members_[spare].link->line().behind_by(now) <= waited;
  }
  if (links_.appending().has_credit()) return true;
  for (size_t i = 0; i < members_.size(); ++i) {
    if (!pending.sent[i] || pending.durable[i]) continue;
    const NodeLink& link = *members_[i].link;
    if (link.is_silent(now, links_.hedge_delay())) return true;
    if (!links_.window().is_crowded() && link.lagging(now, links_.hedge_delay())) return true;
  }
  return false;
}

// Logs can fill with records that each lack a copy, or follow one that does. Nothing can destage
// those, but the end of their epoch releases them.
void Appender::note_front_refused() {
  const Time now = links_.env().now();
  front_refused_since_ = std::min(front_refused_since_, now);
  if (wedged_ || now < front_refused_since_ + kWedgedAfter) return;
  wedged_ = std::ranges::any_of(pending_, [](const Pending& one) { return one.durable.any(); });
  if (!wedged_) return;
  probe("appender.wedged");
  links_.log_set_changed().notify_all();
}

void Appender::advance() {
  while (!pending_.empty() && pending_.front().durable.count() >= copies_) {
    Pending& front = pending_.front();
    // Data is checked whenever it is used, but a pointer is followed once.
    if (front.record.header.kind == log::Kind::kPointer && !is_sound(front)) return;
    log::Record record = std::move(front.record);
    const Holders holders{.sent = front.sent, .durable = front.durable};
    front.done.notify_all();
    pending_.pop_front();
    pending_bytes_ -= record.data.size();
    ++acknowledged_;
    front_refused_since_ = kNever;
    wedged_ = false;
    events_.acknowledged(std::move(record), holders);
  }
  if (!pending_.empty() && pending_.front().sent.count() < copies_) {
    send_until(pending_.front(), copies_);
  }
  if (!pending_.empty()) return;
  links_.appending_holders().erase(disk_);
  // Withdraws the hedging timer, which would otherwise wake the host for nothing.
  busy_or_idle_.notify_all();
}

void Appender::on_reconnect(const NodeLink& link) {
  const size_t index = index_of(link);
  if (index == members_.size()) return;
  for (Pending& pending : pending_) {
    pending.sent[index] = pending.durable[index];
    send_until(pending, copies_);
  }
}

Task<> Appender::keep_hedging() {
  Env& env = links_.env();
  while (!spoiled_) {
    const Time now = env.now();
    Time next = kNever;
    for (Pending& pending : pending_) {
      if (pending.is_held || pending.durable.count() >= copies_) continue;
      // The spare can stand in for one copy. While more are missing, it would only add to the load.
      const bool all_late =
          pending.sent.count() >= copies_ && pending.durable.count() + 1 < copies_;
      const bool is_abandoned = awaits_a_silent_log(pending, now);
      if (is_abandoned) pending.hedge_at = now;
      if (pending.hedge_at <= now && all_late) {
        pending.hedge_at = now + links_.hedge_delay() / 2;
      } else if (pending.hedge_at <= now && pending.sent.count() == copies_ && !is_abandoned &&
                 !is_worth_a_hedge(pending, now)) {
        judge(pending);
        pending.hedge_at = now + links_.hedge_delay() / 2;
      } else if (pending.hedge_at <= now) {
        probe("appender.hedged");
        // One stall would spend the whole budget, which is there for full links.
        if (links_.window().is_jittery()) {
          probe("appender.hedged_for_jitter");
        } else if (pending.sent.count() == copies_) {
          links_.appending().note_hedge();
        }
        send_until(pending, members_.size());
        pending.hedge_at = now + kResendEvery;
      }
      next = std::min(next, pending.hedge_at);
    }
    // A record that is appended meanwhile is due no sooner than this.
    if (!pending_.empty())
      next = std::min(next, now + std::min(links_.hedge_delay(), kLongestSilence / 2));
    if (!spoiled_) co_await busy_or_idle_.wait_until(next);
  }
  probe("appender.spoiled");
  events_.spoiled(changed_in_memory());
}

}  // namespace millpond::appender
