#include "protocol/cluster/prober.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <vector>

#include "protocol/cluster/figures.h"
#include "protocol/cluster/methods.h"
#include "runtime/base/checksum.h"
#include "runtime/base/median.h"
#include "runtime/base/mix.h"
#include "runtime/base/probe.h"
#include "runtime/base/timing.h"

namespace millpond::cluster {
namespace {

constexpr Duration kLookInterval = 400ms;
constexpr size_t kWatchersWanted = 8;  // of each node; a cluster of no more nodes is watched whole
constexpr int kLongEchoLane = 14;

constexpr Duration kEchoTimeout = 1s;
constexpr Duration kOverdueAfter = kLookInterval * 3 / 2;
constexpr Duration kOutOfReachAfter = 2500ms;
// A path with the wrong MTU passes only small packets, so now and then a call fills a jumbo frame.
constexpr size_t kFullFrameBytes = 9 * kKiB;
constexpr Duration kFullFrameInterval = 4s;
// On a full link those calls take guests' bandwidth. If it began to drop large packets, its queue
// would be gone.
constexpr Duration kQueuedFrom = 15ms;
constexpr Duration kFullFramePutOffBy = 8s;

constexpr Duration kLookBack = 10s;
constexpr size_t kAnswersNeeded = 5;
constexpr Duration kLeastSlow = 10ms;
constexpr int kSlowFactor = 8;
// TCP sends a lost packet again after 200 ms. A node that has more such answers than the others is
// called more often, since a loss of one packet in a hundred would otherwise take minutes to tell
// from chance. All such nodes share that one pace. If all are late, more calls only make them
// later.
constexpr Duration kLateAnswer = 150ms;
constexpr Duration kHurriedInterval = 20ms;
constexpr uint32_t kLateAnswersNeeded = 4;
constexpr uint32_t kLateFactor = 4;

// One bad moment makes a host avoid a log a few times running.
constexpr uint32_t kSuspicionsNeeded = 4;
constexpr Duration kSuspicionLasts = 12s;
// Guests wait behind a long call, so it is lengthened only until its padding takes long enough to
// tell.
constexpr size_t kLeastPaddingBytes = 16 * kKiB;
constexpr size_t kMostPaddingBytes = 256 * kKiB;
constexpr Duration kTellingTime = 10ms;
// A link is narrow if every one of these long calls, made about a second apart, is slow.
constexpr int kLongCallsNeeded = 4;
constexpr Duration kLeastNarrow = 3ms;
constexpr int kNarrowFactor = 4;
// A link is full while most of its last few answers have queued this long.
constexpr Duration kShortQueue = 3ms;
constexpr size_t kLatestAnswers = 5;

struct Tally {
  NodeId node = 0;
  Duration round_trip{};
  uint32_t late = 0;
  uint32_t late_permille = 0;
};

template <class T>
T usual_among_others(const std::vector<Tally>& all, NodeId node, T Tally::* figure) {
  std::vector<T> others;
  for (const Tally& each : all) {
    if (each.node != node) others.push_back(each.*figure);
  }
  return median(std::move(others));
}

// By shares, since a node that is called more often gives more late answers for that alone.
bool is_later_than_others(const Tally& own, const std::vector<Tally>& all) {
  const uint32_t usual = usual_among_others(all, own.node, &Tally::late_permille);
  return all.size() >= 2 && own.late_permille > kLateFactor * usual;
}

pb::Impairment impairment_of(const Tally& own, const std::vector<Tally>& all, bool was_lossy) {
  if (all.size() < 2) return pb::SOUND;
  const Duration usual = usual_among_others(all, own.node, &Tally::round_trip);
  if (own.round_trip >= std::max(kLeastSlow, kSlowFactor * usual)) return pb::SLOW_LINK;
  const uint32_t needed = was_lossy ? kLateAnswersNeeded / 2 : kLateAnswersNeeded;
  return own.late >= needed && is_later_than_others(own, all) ? pb::LOSSY : pb::SOUND;
}

Task<pb::Echo> echo(pb::Echo message) { co_return message; }

}  // namespace

void answer_echoes(rpc::Router& router) { router.on(kEcho, echo); }

Prober::Prober(rpc::Network& network, Directory& directory, const std::string& host)
    : network_(network),
      env_(network.env()),
      directory_(directory),
      rank_seed_(checksum(bytes_in(host))),
      meeting_(env_),
      tasks_(env_) {
  tasks_.spawn(run());
}

Task<> Prober::run() {
  for (;; co_await env_.sleep_until(Ticks(rank_seed_).next(env_.now(), kLookInterval))) {
    if (std::exchange(edition_, directory_.edition()) != directory_.edition()) choose();
    note_suspects();
    judge();
    meet_next_node();
  }
}

void Prober::choose() {
  const pb::ClusterView& view = directory_.view();
  std::vector<std::pair<uint64_t, NodeId>> ranked;
  for (const pb::NodeView& node : view.nodes()) {
    if (node.up()) ranked.emplace_back(mix(rank_seed_, node.node().id()), node.node().id());
  }
  if (ranked.size() > kWatchersWanted) {
    const size_t share = ceil_div(kWatchersWanted * ranked.size(), std::max(view.hosts(), 1U));
    const size_t count = std::min(share, ranked.size() - 1);
    std::ranges::nth_element(ranked, ranked.begin() + static_cast<ptrdiff_t>(count));
    ranked.resize(std::min(share, ranked.size()));
  }
  std::set<NodeId> chosen(view.logs().begin(), view.logs().end());
  for (const auto& [rank, node] : ranked) chosen.insert(node);

  std::erase_if(watches_, [&](const auto& each) {
    const pb::NodeView* node = directory_.node(each.first);
    return !chosen.contains(each.first) || node == nullptr || !node->up() ||
           node->node().boot() != each.second.boot;
  });
  for (const NodeId id : chosen) {
    const pb::NodeView* node = directory_.node(id);
    if (node == nullptr || !node->up()) continue;
    const auto [place, is_new] = watches_.try_emplace(id, env_, node->node().boot());
    if (!is_new) continue;
    place->second.task.spawn(keep_calling(id, place->second));
    place->second.task.spawn(keep_gauging(id, place->second));
  }
}

void Prober::note_suspects() {
  const absl::flat_hash_set<NodeId> suspects = directory_.take_suspects();
  for (auto& [id, watch] : watches_) {
    if (env_.now() > watch.suspected_until) watch.suspicions = 0;
    if (!suspects.contains(id)) continue;
    ++watch.suspicions;
    watch.suspected_until = env_.now() + kSuspicionLasts;
    watch.suspected.notify_all();
  }
}

void Prober::judge() {
  const Time now = env_.now();
  std::map<NodeId, pb::ProbeResult> probe_results;
  std::vector<Tally> tallies;
  for (auto& [node, watch] : watches_) {
    watch.hurried = false;
    std::erase_if(watch.answers, [&](const Answer& each) { return each.time + kLookBack < now; });
    if (watch.failures >= 2 && now - watch.failing_since >= kOutOfReachAfter) {
      probe_results[node].set_impairment(pb::UNREACHABLE);
      watch.answers.clear();
    } else if (!watch.answers.empty()) {
      probe_results[node].set_overdue(now - watch.answers.back().time > kOverdueAfter);
      std::vector<Duration> times;
      times.reserve(watch.answers.size());
      for (const Answer& answer : watch.answers) times.push_back(answer.took);
      const auto late =
          std::ranges::count_if(times, [](Duration took) { return took >= kLateAnswer; });
      const uint64_t permille = ceil_div(uint64_t{1000} * late, watch.answers.size());
      tallies.push_back({node, median(std::move(times)), static_cast<uint32_t>(late),
                         static_cast<uint32_t>(permille)});
    }
  }
  hurried_ = 0;
  for (const Tally& tally : tallies) {
    Watch& watch = watches_.at(tally.node);
    watch.hurried = is_later_than_others(tally, tallies);
    hurried_ += watch.hurried ? 1 : 0;
    const size_t answers = watch.answers.size();
    const pb::ProbeResult* last = directory_.probe_result(tally.node);
    pb::ProbeResult& probe_result = probe_results[tally.node];
    probe_result.set_round_trip_microseconds(in_microseconds(tally.round_trip));
    probe_result.set_late_permille(tally.late_permille);
    if (answers < kAnswersNeeded) continue;
    probe_result.set_impairment(
        impairment_of(tally, tallies, last != nullptr && last->impairment() == pb::LOSSY));
    probe_result.set_narrow_bytes_per_second(watch.narrow_bytes_per_second);
  }
  for (auto& [node, probe_result] : probe_results) probe_result.set_node(node);
  directory_.set_probe_results(std::move(probe_results));
}

Task<> Prober::keep_calling(NodeId id, Watch& watch) {
  Time full_frame_due = env_.now();
  // The log and the pool take turns, since a guest's write may have to wait for the frame.
  bool is_pools_turn = false;
  while (const pb::NodeView* node = directory_.node(id)) {
    const Time asked = env_.now();
    const bool is_queued =
        !watch.answers.empty() && watch.answers.back().took >= kQueuedFrom && watch.failures == 0;
    const bool is_due = asked >= full_frame_due + (is_queued ? kFullFramePutOffBy : 0ns);
    const size_t padding = is_due ? kFullFrameBytes : 0;
    const Result<> answered =
        co_await call_both(node->node(), is_pools_turn ? 0 : padding, is_pools_turn ? padding : 0);
    const Time now = env_.now();
    watch.failures = answered ? 0 : watch.failures + 1;
    watch.failing_since = answered ? kNever : std::min(watch.failing_since, asked);
    // Hosts that started together must not send these together.
    if (answered && is_due && std::exchange(is_pools_turn, !is_pools_turn)) {
      full_frame_due = Ticks(mix(rank_seed_, id)).next(now, kFullFrameInterval);
    }
    if (answered) {
      watch.answers.push_back({now, now - asked});
      watch.quickest = std::min(watch.quickest, now - asked);
    }
    if (watch.hurried) probe("cluster.probe_hurried");
    const Duration hurried = std::min(hurried_ * kHurriedInterval, kLookInterval);
    co_await env_.sleep_until(Ticks(rank_seed_).next(now, watch.hurried ? hurried : kLookInterval));
  }
  // The node may come back to the directory before this watch is dropped.
  watch.boot.clear();
}

bool Prober::is_calm() const {
  const auto is_prompt = [&](const auto& each) {
    const std::deque<Answer>& answers = each.second.answers;
    return !answers.empty() && answers.back().took < kLateAnswer &&
           env_.now() - answers.back().time <= kOverdueAfter;
  };
  return 2 * std::ranges::count_if(watches_, is_prompt) > std::ssize(watches_);
}

// Links fail singly, but fill together.
bool Prober::are_links_full() const {
  const auto is_full = [](const auto& each) {
    const Watch& watch = each.second;
    const auto latest = watch.answers | std::views::reverse | std::views::take(kLatestAnswers);
    const auto queued = std::ranges::count_if(
        latest, [&](const Answer& answer) { return answer.took - watch.quickest >= kShortQueue; });
    return 2 * queued > std::ranges::ssize(latest);
  };
  return 2 * std::ranges::count_if(watches_, is_full) > std::ssize(watches_);
}

// Each host begins at another node, so that one which has just started meets them in turn. Nothing
// waits for this, so it stops while the host or the nodes are busy.
void Prober::meet_next_node() {
  const auto& nodes = directory_.view().nodes();
  if (nodes.empty() || !meeting_.empty() || !is_calm()) return;
  const pb::NodeView& next = nodes[static_cast<int>((rank_seed_ + turns_++) % nodes.size())];
  if (!next.up() || watches_.contains(next.node().id())) return;
  if (has_met(next.node().log_address()) && has_met(next.node().pool_address())) return;
  meeting_.spawn(meet(next.node()));
}

Task<> Prober::meet(pb::Node node) { co_await call_both(node, 0, 0); }

bool Prober::has_met(const std::string& address) {
  return network_.peer(address, kQuietLane).last_answered() != Time::min();
}

Task<Result<>> Prober::call_both(const pb::Node& node, size_t log_padding, size_t pool_padding) {
  std::vector<Task<>> calls;
  calls.push_back(call(node.log_address(), log_padding));
  calls.push_back(call(node.pool_address(), pool_padding));
  return attempt(run_all(env_, std::move(calls)));
}

Task<pb::NodeIds> Prober::try_links(pb::NodeIds excused) {
  pb::NodeIds silent;
  std::vector<Task<>> trials;
  choose();
  for (const pb::NodeView& each : directory_.view().nodes()) {
    const NodeId id = each.node().id();
    if (!each.up() || std::ranges::count(excused.nodes(), id) != 0) continue;
    trials.push_back(try_link(each.node(), silent));
  }
  co_await run_all(env_, std::move(trials));
  co_return silent;
}

Task<> Prober::try_link(pb::Node node, pb::NodeIds& silent) {
  for (const Time deadline = env_.now() + kOutOfReachAfter; env_.now() < deadline;
       co_await env_.sleep(kHurriedInterval)) {
    if (co_await call_both(node, kFullFrameBytes, kFullFrameBytes)) co_return;
  }
  silent.add_nodes(node.id());
}

Task<pb::NodeIds> Prober::find_sound(pb::NodeIds asked) {
  pb::NodeIds sound;
  std::vector<Task<>> visits;
  for (const NodeId id : asked.nodes()) {
    if (const pb::NodeView* node = directory_.node(id)) {
      visits.push_back(examine(node->node(), sound));
    }
  }
  co_await run_all(env_, std::move(visits));
  co_return sound;
}

Task<> Prober::examine(pb::Node node, pb::NodeIds& sound) {
  std::vector<Task<pb::Figures>> calls;
  const auto ask = [&](const std::string& address) {
    calls.push_back(network_.peer(address, kQuietLane).call(kFigures, {}, kEchoTimeout));
  };
  ask(node.log_address());
  ask(node.pool_address());
  std::ranges::for_each(node.shard_addresses(), ask);
  const auto figures = co_await attempt(gather(env_, std::move(calls)));
  const auto works = [&](const auto& report) {
    return report.boot() == node.boot() && report.failure().empty() && !report.drive().stalled();
  };
  if (figures && works((*figures)[0].log()) && works((*figures)[1].pool())) {
    sound.add_nodes(node.id());
  }
}

Task<> Prober::keep_gauging(NodeId id, Watch& watch) {
  for (int slow_calls = 0;;) {
    const bool is_narrow = slow_calls >= kLongCallsNeeded;
    while (slow_calls == 0 && watch.suspicions < kSuspicionsNeeded) co_await watch.suspected.wait();
    co_await env_.sleep((is_narrow ? 4s : 500ms) + Duration(env_.random() % (1s / 1ns)));
    // Every guest would wait for the long calls, and they would show nothing but the queues.
    if (are_links_full()) continue;
    size_t padding = kLeastPaddingBytes;
    Duration own = co_await time_for_padding(id, padding);
    while (own < kTellingTime && padding < kMostPaddingBytes) {
      padding *= 4;
      own = co_await time_for_padding(id, padding);
    }
    const auto next = std::next(watches_.find(id));
    const NodeId rival = (next == watches_.end() ? watches_.begin() : next)->first;
    if (own < kLeastNarrow || own < kNarrowFactor * co_await time_for_padding(rival, padding)) {
      slow_calls = 0;
      watch.suspicions = 0;
      watch.narrow_bytes_per_second = 0;
    } else if (++slow_calls >= kLongCallsNeeded) {
      watch.narrow_bytes_per_second = 2 * padding * (1s / 1ns) / (own / 1ns);
    }
  }
}

// What the padding adds to a call, there and back. A queue delays a short call as much.
Task<Duration> Prober::time_for_padding(NodeId id, size_t padding) {
  const pb::NodeView* node = directory_.node(id);
  if (node == nullptr) co_return 0ns;
  const std::string address = node->node().log_address();
  const Time began = env_.now();
  co_await attempt(call(address));
  const Time between = env_.now();
  co_await attempt(call(address, padding));
  co_return (env_.now() - between) - (between - began);
}

Task<> Prober::call(std::string address, size_t padding) {
  pb::Echo message;
  message.mutable_padding()->resize(padding);
  rpc::Caller& peer =
      network_.peer(address, padding <= kFullFrameBytes ? kQuietLane : kLongEchoLane);
  co_await peer.call(kEcho, message, kEchoTimeout);
}

}  // namespace millpond::cluster
