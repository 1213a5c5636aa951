#include "manager/placement/failover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "manager/placement/reopening.h"
#include "manager/placement/takeover_reads.h"
#include "protocol/meta/strikes.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

constexpr Duration kWatchInterval = 50ms;
constexpr Duration kSiftInterval = 750ms;
constexpr Duration kRetryInterval = 250ms;
constexpr Duration kRecheckInterval = 10s;
// After a power cut hosts come back one by one, and each wants its own disks.
constexpr Duration kStartGrace = 30s;
// By when the manager whose share a disk is would have moved it, if it could.
constexpr Duration kStandInDelay = 5s;
constexpr Duration kCommandsFirstFor = 1s;
// Each disk that leaves a lost host adds this, up to that time from now. Moves of a failover would
// only queue behind those. But a trickle must not hold up a disk whose command or manager is stuck.
constexpr Duration kCreditForADisk = 50ms;
// A command's word counts for this long while no lost disk leaves. That is judged here, since each
// repeat of a command that gets nowhere begins afresh.
constexpr Duration kStalledAfter = 3s;
// One that lasts longer is stuck at a log, and leaves its place to another.
constexpr Duration kMoveCountsFor = 2s;

using meta::kLongestBackoff;
using meta::kProbation;

}  // namespace

Failover::Failover(meta::Client meta, const Roster& roster, const Liveness& liveness, Hosts& hosts,
                   Peers& peers)
    : meta_(meta),
      roster_(roster),
      liveness_(liveness),
      hosts_(hosts),
      peers_(peers),
      nodes_lacked_at_(meta.env.now()),
      slots_(kConcurrentTakeovers),
      tasks_(meta.env) {
  tasks_.spawn(watch());
  tasks_.spawn(reopen_after_leaps(meta, roster, hosts, peers));
}

std::vector<DiskId> Failover::held_back() const {
  std::vector<DiskId> disks;
  for (const auto& [disk, move] : moves_) {
    if (move.not_before > meta_.env.now()) disks.push_back(disk);
  }
  return disks;
}

Task<> Failover::watch() {
  for (Time forget_at = meta_.env.now();; co_await meta_.env.sleep(kWatchInterval)) {
    review_hosts();
    const Time now = meta_.env.now();
    if (now < forget_at) continue;
    forget_at = now + kLongestBackoff;
    std::erase_if(moves_, [&](const auto& each) {
      return !each.second.running && now - each.second.ordered > 2 * kLongestBackoff;
    });
  }
}

void Failover::sift_hosts() {
  sift_at_ = meta_.env.now() + kSiftInterval;
  quiet_.clear();
  const Roster::Records& records = roster_.records();
  const uint32_t copies = records.cluster.copies();
  const auto is_up = [&](const pb::Node& node) { return liveness_.node_up(node.boot()); };
  if (std::ranges::count_if(records.nodes, is_up) < std::max(copies, 1U)) {
    nodes_lacked_at_ = meta_.env.now();
    served_.clear();
  }
  for (const auto& [name, host] : records.hosts) {
    if (liveness_.is_loud(host.session(), copies, kSiftInterval)) {
      served_.insert(name);
    } else {
      quiet_.push_back(name);
    }
  }
}

// Nodes and hosts send heartbeats while they wait for etcd, but no host can have logs until both
// are registered. So the grace runs from then, for every host that has not had its logs yet.
bool Failover::is_lost(const pb::Host& host, Liveness::Voice voice, Duration reported) const {
  if (voice == Liveness::Voice::kHeard) return false;
  if (voice == Liveness::Voice::kSilent) return true;
  const bool grace_over = std::min(reported, meta_.env.now() - nodes_lacked_at_) >= kStartGrace;
  if (voice == Liveness::Voice::kUnheard) return grace_over && !liveness_.host_up(host.session());
  // The logs' word covers the time before this manager began to listen.
  return grace_over || served_.contains(host.name()) ||
         liveness_.is_loud(host.session(), roster_.records().cluster.copies(), -kStartGrace);
}

void Failover::review_hosts() {
  const Time now = meta_.env.now();
  if (now >= sift_at_) sift_hosts();
  const uint32_t copies = roster_.records().cluster.copies();
  const Duration reported = liveness_.reported_for(copies);
  std::set<std::string_view> lost;
  bool any_heard = quiet_.size() < roster_.records().hosts.size();
  for (const std::string& name : quiet_) {
    if (roster_.host(name) == nullptr) continue;
    const pb::Host& host = *roster_.host(name);
    const Liveness::Voice voice = liveness_.voice_of(host.session(), copies, reported);
    any_heard |= voice == Liveness::Voice::kHeard;
    if (is_lost(host, voice, reported)) lost.insert(name);
  }
  // If no host is heard, the fault is not theirs, and there is nowhere to go.
  if (!any_heard) lost.clear();
  std::erase_if(losses_, [&](const auto& each) {
    return !each.second.looking && !lost.contains(each.first);
  });
  const ptrdiff_t managers = std::ranges::count_if(peers_.all(), &Peers::Peer::fit);
  std::vector<std::string> due;
  for (const std::string_view name : lost) {
    Loss& loss = losses_.try_emplace(std::string(name), Loss{.noticed = now, .next_look = now})
                     .first->second;
    // A manager that has dropped out has left this one a part of its share.
    if (loss.looking || (now < loss.next_look && managers >= loss.managers)) continue;
    loss.looking = true;
    loss.is_seen_to &= managers >= loss.managers;
    loss.managers = managers;
    due.emplace_back(name);
  }
  if (!due.empty()) tasks_.spawn(look_at(std::move(due)));
}

Task<> Failover::look_at(std::vector<std::string> hosts) {
  const Result<std::set<std::string>> empty = co_await attempt(evacuate(hosts));
  for (const std::string& host : hosts) {
    Loss& loss = losses_.at(host);
    loss.looking = false;
    // Disks that will not move are looked at ever less often.
    loss.pause = std::clamp(loss.pause * 5 / 4, kRetryInterval, kRecheckInterval);
    const bool is_empty = empty && empty->contains(host);
    loss.next_look = meta_.env.now() + (is_empty ? kRecheckInterval : loss.pause);
    if (!is_empty && meta_.env.now() < loss.others_first_until) {
      if (loss.is_seen_to) loss.pause = {};
      loss.next_look = std::min(loss.next_look, loss.others_first_until);
    }
  }
}

Task<Failover::Holdings> Failover::read_holdings(meta::Reader reader, std::string host) {
  Holdings holdings{.owned = co_await reader.list(meta::owned_by(host))};
  Loss& loss = losses_.at(host);
  loss.disks = std::ssize(holdings.owned);
  // Hosts that were lost together end their holds together, or one's failover would prolong the
  // other's hold.
  if (loss.others_first_until == kNever) {
    loss.progressed = meta_.env.now();
    for (const auto& [name, other] : losses_) {
      if (other.noticed + kRetryInterval >= loss.noticed)
        loss.others_first_until = std::min(loss.others_first_until, other.others_first_until);
    }
  }
  loss.others_first_until = std::min(loss.others_first_until, meta_.env.now() + kCommandsFirstFor);
  const bool standing_in = meta_.env.now() - loss.noticed >= kStandInDelay &&
                           meta_.env.now() >= loss.others_first_until && !peers_.outheard();
  std::vector<meta::Key<pb::Disk>> keys;
  for (const auto& entry : holdings.owned) {
    recall_backoff(entry);
    const pb::DiskRef& ref = entry.record;
    if (moves_.contains(ref.disk()) && moves_.at(ref.disk()).running) continue;
    if (peers_.is_mine(ref.disk()) || (standing_in && !is_held_elsewhere(ref))) {
      recall_move(ref);
      keys.push_back(meta::disks() / ref.disk());
    }
  }
  for (auto& disk : co_await reader.get_all(std::move(keys))) {
    if (disk && disk->record.owner() == host) holdings.share.push_back(std::move(*disk));
  }
  co_return holdings;
}

Task<> Failover::count_departures(meta::Reader reader, const std::vector<std::string>& hosts) {
  std::vector<std::string> left;
  std::ranges::copy_if(hosts, std::back_inserter(left),
                       [this](const std::string& host) { return losses_.at(host).disks > 0; });
  Duration credit{};
  for (size_t first = 0; first < left.size(); first += meta::kMaxOperations) {
    pb::ReadRequest request;
    for (size_t i = first; i < std::min(left.size(), first + meta::kMaxOperations); ++i) {
      *request.add_ranges() = meta::prefix_range(meta::owned_by(left[i]).text);
      request.mutable_ranges()->rbegin()->set_changed_after(reader.revision());
    }
    const pb::ReadReply reply = co_await reader.read(std::move(request));
    for (size_t i = first; const pb::RangeResult& now : reply.results()) {
      Loss& loss = losses_.at(left[i++]);
      const int64_t before = std::exchange(loss.disks, now.count());
      // Only a flow that lasts is a queue. One burst may be another manager's failover.
      const int64_t earlier = std::exchange(loss.departed, before - loss.disks);
      credit +=
          kCreditForADisk * std::clamp<int64_t>(loss.departed, 0, std::max<int64_t>(earlier, 1));
    }
  }
  if (credit == 0s) co_return;
  const Time now = meta_.env.now();
  for (auto& [host, loss] : losses_) {
    loss.progressed = now;
    Time& until = loss.others_first_until;
    // Less would not last until the next look. It is a trickle, or the end of another's burst.
    if (until == kNever || credit < kRetryInterval) continue;
    until = std::min(std::max(until, now) + credit, now + kCommandsFirstFor);
  }
}

// Returns those that own nothing any more.
Task<std::set<std::string>> Failover::evacuate(std::vector<std::string> hosts) {
  meta::Reader reader(meta_, meta::Urgency::kUrgent);
  co_await reader.read({});
  co_await attempt(count_departures(reader, hosts));
  std::erase_if(hosts, [this](const std::string& host) {
    const Loss& loss = losses_.at(host);
    return loss.is_seen_to && meta_.env.now() < loss.others_first_until;
  });
  std::vector<Task<Result<Holdings>>> reads;
  reads.reserve(hosts.size());
  for (const std::string& host : hosts) reads.push_back(attempt(read_holdings(reader, host)));
  const std::vector<Result<Holdings>> all = co_await gather(meta_.env, std::move(reads));
  std::vector<Takeover> seen;
  for (const Result<Holdings>& holdings : all) {
    if (!holdings) continue;
    for (const auto& disk : holdings->share) {
      if (!is_left_to_command(disk.record)) seen.push_back({disk});
    }
  }
  // One disk's damaged record must not keep the others from moving.
  std::vector<pb::Excerpt> excerpts = (co_await attempt(read_for_takeovers(reader, seen)))
                                          .value_or(std::vector<pb::Excerpt>(seen.size()));
  std::set<std::string> restarting;
  for (const Takeover& each : seen) restarting.insert(each.disk.record.owner());
  std::erase_if(restarting, [this](const std::string& host) {
    return roster_.host(host) == nullptr || !liveness_.is_restarting(*roster_.host(host));
  });
  std::vector<pb::Disk> disks;
  std::vector<pb::Excerpt> records;
  for (size_t i = 0; i < seen.size(); ++i) {
    pb::Disk& disk = seen[i].disk.record;
    if (restarting.contains(disk.owner()) || is_left_to_command(disk) || !may_move(disk)) continue;
    disks.push_back(std::move(disk));
    records.push_back(std::move(excerpts[i]));
  }
  start_moves(std::move(disks), std::move(records));

  std::set<std::string> empty;
  std::vector<Task<>> notes;
  for (size_t i = 0; i < hosts.size(); ++i) {
    if (!all[i]) continue;
    if (all[i]->owned.empty()) empty.insert(hosts[i]);
    const auto is_seen_to = [this](const auto& disk) {
      const auto found = moves_.find(disk.record.id());
      return is_left_to_command(disk.record) || (found != moves_.end() && found->second.running);
    };
    losses_.at(hosts[i]).is_seen_to =
        !all[i]->share.empty() && std::ranges::all_of(all[i]->share, is_seen_to);
    const auto is_under_way = [this](const auto& disk) { return is_being_taken(disk.record); };
    // The command may yet give up.
    if (std::ranges::any_of(all[i]->share, is_under_way)) losses_.at(hosts[i]).pause = {};
    for (const auto& entry : all[i]->owned) {
      const auto found = moves_.find(entry.record.disk());
      if (found == moves_.end() || !found->second.is_news) continue;
      notes.push_back(note_backoff(hosts[i], entry, found->second));
    }
  }
  co_await run_all(meta_.env, std::move(notes));
  co_return empty;
}

bool Failover::is_being_taken(const pb::Disk& disk) const {
  const Time now = meta_.env.now();
  return announcements.is_under_way(disk, now) &&
         now < losses_.at(disk.owner()).progressed + kStalledAfter;
}

bool Failover::is_left_to_command(const pb::Disk& disk) const {
  const Time now = meta_.env.now();
  if (is_being_taken(disk)) return true;
  return now < losses_.at(disk.owner()).others_first_until && announcements.will_move(disk, now);
}

// A command's host gets one try.
bool Failover::is_worth_trying(const std::string& host, const pb::Disk& disk) const {
  const pb::Host* record = roster_.host(host);
  return record != nullptr && host != disk.owner() && !hosts_.failure_of(*record) &&
         liveness_.host_seen_since(record->session(), meta_.env.now() - kSilence / 2) &&
         hosts_.voice_of(record->session()) == Liveness::Voice::kHeard &&
         !moves_.contains(disk.id());
}

// The reads may have been slow, so silence is judged afresh.
bool Failover::may_move(const pb::Disk& disk) {
  return hosts_.is_silent(disk.owner_session()) && admit(disk.id(), disk.owner_session());
}

void Failover::start_moves(std::vector<pb::Disk> disks, std::vector<pb::Excerpt> records) {
  std::vector<std::string> targets = hosts_.place(disks);
  std::map<std::string, size_t> counts;
  for (size_t i = 0; i < disks.size(); ++i) {
    const std::string wanted = announcements.host_for(disks[i], meta_.env.now());
    if (is_worth_trying(wanted, disks[i])) targets[i] = wanted;
    ++counts[disks[i].owner()];
    Move& last = moves_[disks[i].id()];
    last.to = roster_.host(targets[i])->session();
    last.ordered = meta_.env.now();
    last.running = true;
    last.is_news = false;
    tasks_.spawn(move(std::move(disks[i]), std::move(records[i]), targets[i]));
  }
  for (const auto& [host, count] : counts) {
    spdlog::warn("host {} is silent: moving {} of its disks", host, count);
  }
}

// The manager that counts a disk's strikes must be the first to move it again, or else it would
// miss one. It may take until its next look to see that the back-off has ended.
bool Failover::is_held_elsewhere(const pb::DiskRef& ref) const {
  if (peers_.hold_back(ref.disk())) return true;
  const auto found = moves_.find(ref.disk());
  return ref.held_until() != 0 && found != moves_.end() &&
         meta_.env.now() < found->second.not_before + kRecheckInterval + kStandInDelay;
}

// Clocks that disagree change only the length of the back-off, and within its usual bound.
void Failover::recall_backoff(const meta::Versioned<pb::DiskRef>& owned) {
  const pb::DiskRef& ref = owned.record;
  if (ref.held_until() == 0) return;
  const std::chrono::seconds left(ref.held_until() - meta_.env.unix_seconds());
  if (left < -2 * kLongestBackoff) return;
  Move& last = moves_[ref.disk()];
  if (last.running || last.is_news || last.noted == owned.revision) return;
  const Time now = meta_.env.now();
  last = {.ordered = now,
          .strikes = ref.strikes(),
          .not_before = now + std::min<Duration>(left, 2 * kLongestBackoff),
          .noted = owned.revision};
}

// Judges a takeover that this manager did not order, by when the logs last heard the host.
void Failover::recall_move(const pb::DiskRef& ref) {
  const std::chrono::seconds age(meta_.env.unix_seconds() - ref.taken_at());
  if (age < -kProbation || age > kLongestBackoff || moves_.contains(ref.disk()) ||
      liveness_.is_loud(ref.owner_session(), 1, kProbation - age)) {
    return;
  }
  strike(ref.disk(), moves_[ref.disk()] = {.ordered = meta_.env.now(), .strikes = ref.strikes()});
}

Task<> Failover::note_backoff(std::string host, meta::Versioned<pb::DiskRef> owned, Move last) {
  pb::DiskRef& ref = owned.record;
  ref.clear_taken_at();
  ref.set_strikes(last.strikes);
  ref.set_held_until(meta_.env.unix_seconds() + (last.not_before - meta_.env.now()) / 1s);
  meta::Transaction transaction(meta_, meta::Urgency::kUrgent);
  transaction.expect(meta::owned_by(host) / ref.disk(), owned.revision);
  transaction.put(meta::owned_by(host) / ref.disk(), ref);
  const std::optional<Revision> revision = co_await transaction.commit();
  const auto found = moves_.find(ref.disk());
  if (!revision || found == moves_.end()) co_return;
  probe("manager.disk_held_back");
  found->second.is_news = false;
  found->second.noted = *revision;
}

bool Failover::admit(DiskId disk, SessionId owner) {
  const auto found = moves_.find(disk);
  if (found == moves_.end()) return true;
  Move& last = found->second;
  const Time now = meta_.env.now();
  if (last.running) return false;
  // The host that was given the disk may have died before it could even record that.
  if (last.to != 0 && (last.to == owner || !liveness_.host_up(last.to))) {
    const Heard<pb::HostReport>* heard = liveness_.host(std::exchange(last.to, 0));
    const bool soon = heard != nullptr && heard->last - last.ordered < kProbation;
    if (soon) {
      strike(disk, last);
    } else {
      last.strikes = 0;
    }
  }
  return now >= last.not_before;
}

void Failover::strike(DiskId disk, Move& last) const {
  const Duration backoff = meta::hold_after(++last.strikes, meta_.env.random());
  if (backoff == 0s) return;
  last.not_before = meta_.env.now() + backoff;
  last.is_news = true;
  spdlog::error("{} hosts in a row died on taking disk {:016x}: holding it back", last.strikes,
                disk);
}

Task<> Failover::move(pb::Disk disk, pb::Excerpt records, std::string to) {
  Semaphore::Permit slot = co_await slots_.acquire();
  probe("manager.failover");
  pb::AttachOrder order = takeover_of(disk);
  order.set_strikes(moves_.at(disk.id()).strikes);
  *order.mutable_records() = std::move(records);
  // If the owner is still silent after that, the order is given anew.
  if (const auto read_by = hosts_.on_clock_of(to, meta_.env.now() + kVerdictLasts)) {
    order.set_read_by_ns(*read_by);
  }
  const Promise<> done;
  tasks_.spawn(relay(hosts_.order_takeover(to, std::move(order)), done));
  co_await attempt(done.get(meta_.env.now() + kMoveCountsFor));
  slot = {};
  const auto result = co_await attempt(done.get());
  moves_.at(disk.id()).running = false;
  if (!result && losses_.contains(disk.owner())) losses_.at(disk.owner()).is_seen_to = false;
  if (!result && result.error().code() != Code::kStale) {
    spdlog::warn("disk {} did not move to {}: {}", disk.name(), to, result.error().what());
  }
}

}  // namespace millpond::manager
