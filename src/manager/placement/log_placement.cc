#include "manager/placement/log_placement.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "runtime/base/checksum.h"
#include "runtime/base/mix.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

constexpr Duration kLogPlacementTick = 100ms;
// A large site's hosts are gone through less often than each tick.
constexpr Duration kTickPerHost = 100us;
// In each, peaks are noted and one host in so many may relieve a log. A rack that returns takes a
// fifth of all hosts, and so has them after seven rounds at any size.
constexpr Duration kRound = 10s;
constexpr size_t kHostsPerMove = 32;
constexpr Duration kPeakWindow = 30s;
// An assignment that is far from even, as after a long outage, gets a move more for each so many
// hosts.
constexpr size_t kExcessPerMove = 4;
// A host may be unable to reach the log that it is given, and must not use up every round.
constexpr Duration kRestAfterMove = 10min;
constexpr Duration kRosterPatience = 1s;

std::set<std::set<NodeId>> groups_in(const Roster::Records& records) {
  std::set<std::set<NodeId>> groups;
  for (const auto& [group, revision] : records.groups) {
    if (!group.for_images()) groups.emplace(group.nodes().begin(), group.nodes().end());
  }
  return groups;
}

uint64_t tag_of(const std::vector<LogAssignment::Log>& logs) {
  uint64_t tag = 0;
  for (const LogAssignment::Log& log : logs) {
    tag = mix(mix(tag, log.node), checksum(bytes_in(log.domain), static_cast<uint32_t>(log.state)));
  }
  return tag;
}

void take_hands(pb::Assignment& assignment, const LogAssignment& table) {
  for (int i = 0; i < assignment.hands_size(); ++i) {
    const std::vector<NodeId> logs = table.logs_of(i);
    assignment.mutable_hands(i)->mutable_logs()->Assign(logs.begin(), logs.end());
  }
}

void number_changes(pb::Assignment& assignment, const pb::Assignment& before) {
  const uint64_t number = before.number() + 1;
  for (pb::Hand& hand : *assignment.mutable_hands()) {
    const pb::Hand* was = hand_in(before, hand.host());
    if (was != nullptr && std::ranges::equal(was->logs(), hand.logs())) continue;
    hand.set_number(number);
    assignment.set_number(number);
  }
}

}  // namespace

LogPlacement::LogPlacement(meta::Client meta, Roster& roster, const Liveness& liveness,
                           Overview& overview, std::function<bool()> leads)
    : meta_(meta),
      roster_(roster),
      liveness_(liveness),
      overview_(overview),
      leads_(std::move(leads)),
      tasks_(meta.env) {
  tasks_.spawn(run());
}

std::set<std::set<NodeId>> LogPlacement::first_choices() const {
  const Roster::Records& records = roster_.records();
  const auto copies = static_cast<int>(records.cluster.copies());
  std::set<std::set<NodeId>> all;
  for (const pb::Hand& hand : records.assignment.record.hands()) {
    const pb::HostReport* report = report_of(hand.host());
    if (report == nullptr || report->disks() == 0 || hand.logs_size() < copies) continue;
    all.emplace(hand.logs().begin(), hand.logs().begin() + copies);
  }
  return all;
}

Task<> LogPlacement::run() {
  Env& env = meta_.env;
  uint64_t assigned_with = 0;
  for (Time round_at = env.now() + kRound;;) {
    co_await env.sleep(
        std::max(kLogPlacementTick, kTickPerHost * std::ssize(roster_.records().hosts)));
    const bool is_round = env.now() >= round_at;
    if (is_round) {
      round_at = env.now() + kRound;
      read_meters();
    }
    if (!leads_() || overview_.directory().view().copies() == 0) continue;
    const uint64_t present = circumstances();
    if ((is_round || present != assigned_with) && co_await attempt(amend(is_round))) {
      assigned_with = present;
    }
  }
}

const pb::HostReport* LogPlacement::report_of(const std::string& host) const {
  const pb::Host* record = roster_.host(host);
  const auto* heard = record == nullptr ? nullptr : liveness_.host(record->session());
  return heard == nullptr ? nullptr : &heard->report;
}

void LogPlacement::read_meters() {
  std::map<SessionId, Meter> next;
  for (const auto& [name, host] : roster_.records().hosts) {
    const pb::HostReport* report = report_of(name);
    if (!liveness_.host_up(host.session())) continue;
    const Meter now{report->clock_ns(), report->written_bytes() - report->straight_bytes()};
    Meter& meter = next[host.session()] = meters_.try_emplace(host.session(), now).first->second;
    const Duration time(now.clock_ns - meter.clock_ns);
    // A report may be a little older than its round.
    if (time < kPeakWindow - kRound / 2 || now.logged_bytes < meter.logged_bytes) continue;
    const auto bytes = static_cast<double>(now.logged_bytes - meter.logged_bytes);
    meter = {now.clock_ns, now.logged_bytes, bytes / in_seconds(time)};
  }
  meters_ = std::move(next);
}

// Hosts leave a node whose drive has stalled or failed as soon as they see that in a view.
std::vector<LogAssignment::Log> LogPlacement::logs() const {
  using State = LogAssignment::State;
  const Time now = meta_.env.now();
  const Absences& absences = overview_.absences();
  std::vector<LogAssignment::Log> logs;
  for (const pb::Node& node : roster_.records().nodes) {
    if (node.draining()) continue;
    const pb::NodeView* view = overview_.directory().node(node.id());
    const Absences::Record record = absences.of(node.id());
    State state = State::kOpen;
    if (view == nullptr || record.is_absent || now < record.trusted_at) state = State::kClosed;
    if (view != nullptr && record.is_to_be_left(now) && view->impairment() != pb::STALLED &&
        !absences.in_outage(now)) {
      state = State::kAbsent;
    }
    logs.push_back({.node = node.id(), .domain = node.domain(), .state = state});
  }
  return logs;
}

// Changes whenever the assignment may have to be mended.
uint64_t LogPlacement::circumstances() const {
  uint64_t tag = mix(roster_.records().edition, tag_of(logs()));
  for (const auto& [name, host] : roster_.records().hosts) {
    const auto* heard = liveness_.host(host.session());
    if (heard == nullptr) continue;
    for (const NodeId node : heard->report.own_logs()) tag = mix(tag, node);
  }
  return tag;
}

// A host that has had to choose for itself keeps its choice, since another would cost epochs again.
pb::Assignment LogPlacement::with_present_hosts() const {
  const pb::Assignment& stored = roster_.records().assignment.record;
  pb::Assignment assignment = stored;
  assignment.clear_hands();
  for (const auto& [name, host] : roster_.records().hosts) {
    pb::Hand& hand = *assignment.add_hands();
    if (const pb::Hand* known = hand_in(stored, name)) hand = *known;
    hand.set_host(name);
    const pb::HostReport* report = report_of(name);
    if (report != nullptr && report->disks() > 0 && !report->own_logs().empty() &&
        report->hand() == hand.number()) {
      *hand.mutable_logs() = report->own_logs();
    }
  }
  return assignment;
}

std::vector<Traffic> LogPlacement::traffic_of(const pb::Assignment& assignment) const {
  std::vector<Traffic> all;
  for (const pb::Hand& hand : assignment.hands()) {
    Traffic& traffic = all.emplace_back();
    const pb::HostReport* report = report_of(hand.host());
    if (report == nullptr) continue;
    traffic.disks = report->disks();
    const auto meter = meters_.find(report->session());
    if (meter != meters_.end()) traffic.bytes_per_second = meter->second.bytes_per_second;
  }
  return all;
}

LogAssignment LogPlacement::table_of(const pb::Assignment& assignment,
                                     std::span<const double> weights) const {
  std::vector<LogAssignment::Host> hosts;
  for (const pb::Hand& hand : assignment.hands()) {
    const bool is_up = liveness_.host_up(roster_.host(hand.host())->session());
    hosts.push_back({.name = hand.host(),
                     .logs = {hand.logs().begin(), hand.logs().end()},
                     .weight = weights[hosts.size()],
                     .may_move = is_up && !moved_.contains(hand.host())});
  }
  const Roster::Records& records = roster_.records();
  return {records.cluster.copies(), logs(), groups_in(records), hosts};
}

// Hosts that have no disks lose nothing by a change. They are dealt afresh when the logs or the
// groups change, as while a cluster is set up, and as if they were about to be as busy as the rest.
void LogPlacement::mend(pb::Assignment& assignment, std::span<const Traffic> traffic) const {
  const uint64_t tag = mix(tag_of(logs()), groups_in(roster_.records()).size());
  const bool logs_changed = tag != assignment.logs_tag();
  std::vector<double> weights = weights_of(assignment, traffic);
  const auto known = std::ranges::count_if(weights, [](double weight) { return weight > 0; });
  const double usual =
      known == 0 ? 1 : absl::c_accumulate(weights, 0.0) / static_cast<double>(known);
  bool has_new = false;
  for (int i = 0; i < assignment.hands_size(); ++i) {
    pb::Hand& hand = *assignment.mutable_hands(i);
    const pb::HostReport* report = report_of(hand.host());
    if (logs_changed && weights[i] == 0 && report != nullptr) hand.clear_logs();
    has_new |= hand.logs().empty();
  }
  // First those that have logs, by what is known, so that no guess decides where a real load goes.
  pb::Assignment placed;
  std::vector<double> placed_weights;
  for (int i = 0; i < assignment.hands_size(); ++i) {
    if (assignment.hands(i).logs().empty()) continue;
    *placed.add_hands() = assignment.hands(i);
    placed_weights.push_back(weights[i]);
  }
  LogAssignment table = table_of(placed, placed_weights);
  table.mend();
  take_hands(placed, table);
  for (pb::Hand& hand : *assignment.mutable_hands()) {
    if (const pb::Hand* mended = hand_in(placed, hand.host())) hand = *mended;
  }
  if (!has_new) return;
  assignment.set_logs_tag(tag);
  std::ranges::replace(weights, 0.0, usual);
  LogAssignment whole = table_of(assignment, weights);
  whole.mend();
  take_hands(assignment, whole);
}

// Only an imbalance that has lasted a round counts: disks may be on their way to other hosts.
void LogPlacement::relieve(pb::Assignment& assignment, std::span<const Traffic> traffic) {
  const Time now = meta_.env.now();
  std::erase_if(moved_, [&](const auto& each) { return now >= each.second + kRestAfterMove; });
  LogAssignment table = table_of(assignment, weights_of(assignment, traffic));
  std::vector<size_t> moved;
  const size_t usual = ceil_div(assignment.hands_size(), kHostsPerMove);
  for (size_t left = usual + table.gross_excess() / kExcessPerMove; left > 0; --left) {
    const std::optional<size_t> host = table.relieve();
    if (!host) break;
    moved.push_back(*host);
  }
  if (!std::exchange(was_uneven_, !moved.empty())) return;
  take_hands(assignment, table);
  for (const size_t index : moved) {
    const std::string& host = assignment.hands(static_cast<int>(index)).host();
    probe("manager.log_relieved");
    spdlog::info("host {} is dealt another log, to even out the load", host);
    moved_[host] = now;
  }
}

Task<> LogPlacement::amend(bool is_round) {
  const meta::Versioned<pb::Assignment>& stored = roster_.records().assignment;
  pb::Assignment assignment = with_present_hosts();
  const std::vector<Traffic> traffic = traffic_of(assignment);
  if (is_round && !traffic.empty()) note_peaks(assignment, traffic, meta_.env.unix_seconds());
  mend(assignment, traffic);
  if (is_round && !overview_.absences().in_outage(meta_.env.now())) relieve(assignment, traffic);
  number_changes(assignment, stored.record);
  if (assignment.SerializeAsString() == stored.record.SerializeAsString()) co_return;

  meta::Transaction transaction(meta_, meta::Urgency::kUrgent);
  transaction.expect(meta::assignment_key(), stored.revision);
  transaction.put(meta::assignment_key(), assignment);
  const bool applied = (co_await transaction.commit()).has_value();
  co_await roster_.refresh(kRosterPatience);
  if (!applied) throw Error(Code::kStale, "another manager has amended the deal");
}

}  // namespace millpond::manager
