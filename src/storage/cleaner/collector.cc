#include "storage/cleaner/collector.h"

#include <spdlog/spdlog.h>

#include "protocol/pool/recompressed.h"
#include "runtime/base/probe.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"
#include "storage/admission/room.h"

namespace millpond::cleaner {
namespace {

// The pool is idle once guests have written no more than a trickle for this long.
constexpr Duration kIdleAfter = 8s;
// From the moment when garbage appears until it has been found, moved and deleted, and the hosts
// have heard of the room, and then as long as hosts make their room last. With less, guests are
// slowed down while the cleaner sees no need for more.
constexpr double kReactionSeconds = 8;

// A segment that has waited this long for its commit will not get one.
constexpr Duration kAbandonedAfter = 15s;

// Small segments that were moved one to an order would never merge, and so be moved for ever.
constexpr uint64_t kMinOrderBlocks = 2 * uint64_t{kSmallBlocks};
constexpr size_t kMaxOrderVictims = 256;
constexpr size_t kSmallOrdersPerLarge = 16;
// An owner does not destage meanwhile.
constexpr uint64_t kMostRecompressedInOrder = pool::kMaxSegmentBlocks;
// Of layers with no owner. Each may take a core of this manager, and hold its blocks.
constexpr uint64_t kRecompressingAtOnce = 2;

// The segments of the absorbed layers that are too many, those with the least to move first.
std::vector<Candidate> crowding_segments(const Holding& holding) {
  std::map<LayerId, uint64_t> live;
  for (const Candidate& candidate : holding.segments) {
    if (candidate.segment.id.layer != holding.layer)
      live[candidate.segment.id.layer] += candidate.live_size();
  }
  if (live.size() <= kMaxAbsorbed) return {};
  std::vector<std::pair<LayerId, uint64_t>> largest(live.begin(), live.end());
  std::ranges::sort(largest, std::greater(), &std::pair<LayerId, uint64_t>::second);
  for (size_t i = 0; i < kMaxAbsorbed / 2; ++i) live.erase(largest[i].first);

  std::vector<Candidate> crowding = holding.segments;
  std::erase_if(crowding, [&](const Candidate& c) { return !live.contains(c.segment.id.layer); });
  return crowding;
}

bool is_recompressed(const Candidate& victim) { return pool::is_recompressed(victim.segment.id); }

// Adds one order's worth from the front of `victims`, and at least one. Returns how many.
size_t add_victims(std::span<const Candidate> victims, uint64_t most_live, pb::Cleaning& order) {
  if (order.recompresses()) most_live = std::min(most_live, kMostRecompressedInOrder);
  size_t count = 0;
  for (uint64_t live = 0, read = 0; count < std::min(victims.size(), kMaxOrderVictims); ++count) {
    const Candidate& victim = victims[count];
    // Survivors that were mixed with others would lose their mark, and be written once more.
    if (is_recompressed(victim) != is_recompressed(victims.front())) break;
    live += victim.most_size();
    read += victim.segment.blocks;
    if (count > 0 && (live > most_live || read > 2 * kMaxOrderBlocks)) break;
    *(victim.survivors ? order.add_cold_victims() : order.add_victims()) =
        to_message(victim.segment);
  }
  return count;
}

}  // namespace

std::optional<uint64_t> guest_room(const pb::ClusterView& view) {
  return admission::pool_slack(view).transform([](int64_t slack) {
    return static_cast<uint64_t>(std::max<int64_t>(slack, 0)) / kBlockBytes;
  });
}

struct Collector::Round {
  const Census& census;
  Duration slice;
  Time deadline{};
  Space space;
  uint64_t own_garbage = 0;
  uint64_t order_blocks = 0;
  std::optional<Semaphore> moving;  // in blocks
  Semaphore recompressing{kRecompressingAtOnce};
  bool more = false;  // another round should follow soon
};

Task<bool> Collector::collect(const SegmentInventory& segment_inventory, const Census& census,
                              Duration slice) {
  Round round{.census = census, .slice = slice};
  const std::optional<uint64_t> room = guest_room(directory_.view());
  round.space.room = room.value_or(0);
  round.space.overdrawn =
      room && admission::pool_slack(directory_.view(), admission::Need::kHiding) < 0;
  const uint64_t fresh = co_await accounts_.restock(segment_inventory, census);
  round.space.live = accounts_.totals().live;
  round.space.garbage = accounts_.totals().garbage;
  round.own_garbage = accounts_.totals().own_garbage;
  watch_inflow(fresh - std::min(fresh, std::exchange(own_page_blocks_, 0)), round);
  const bool was_behind = is_behind();
  if (room) urgency_ = own_goal(round).urgency;
  executor_.change_notifier().set_room_needed(was_behind || is_behind() || round.space.overdrawn);

  std::vector<pool::StoredSegment> orphans = accounts_.orphans(segment_inventory, census);
  if (!orphans.empty()) probe("cleaner.swept");
  co_await executor_.erase(std::move(orphans));

  round.more = co_await accounts_.scan(census, round.space, relocator_.is_converting(), slice);
  co_await erase_dead(round);
  if (room) co_await clean_layers(round);
  co_return round.more;
}

void Collector::watch_inflow(uint64_t fresh_blocks, Round& round) {
  const Time now = tools_.meta.env.now();
  const double elapsed = last_round_ ? in_seconds(now - *last_round_ + 1ms) : 0;
  const double rate = last_round_ ? static_cast<double>(fresh_blocks) / elapsed : 0;
  const double trickle = idle_rate(round.space.live, directory_.view().nodes_size());
  if (!last_round_ || rate > trickle) busy_until_ = now + kIdleAfter;
  if (last_round_) budget_.earn(fresh_blocks, round.space.live);
  round.space.budget = budget_.left();
  last_round_ = now;
  inflow_ += (rate - inflow_) * std::min(1.0, elapsed / 4);
  round.space.inflow = static_cast<uint64_t>(inflow_ * kReactionSeconds);
  round.space.idle = now >= busy_until_;
  are_guests_paced_ = !round.space.idle && round.space.paces_guests();
}

Goal Collector::own_goal(const Round& round) const {
  return set_own_goal(round.space, accounts_.totals().own_live, round.own_garbage);
}

Task<> Collector::erase_dead(Round& round) {
  std::vector<pool::StoredSegment> dead = co_await accounts_.take_dead(executor_.change_notifier());
  uint64_t freed = 0;
  for (const pool::StoredSegment& segment : dead) freed += footprint(segment);
  freed = std::min(freed, round.own_garbage);
  round.own_garbage -= freed;
  round.space.garbage -= freed;
  round.space.room += freed;
  co_await executor_.erase(std::move(dead));
}

Task<> Collector::clean_layers(Round& round) {
  Env& env = tools_.meta.env;
  const Goal goal = own_goal(round);
  urgency_ = goal.urgency;
  const double share =
      static_cast<double>(round.own_garbage + 1) / static_cast<double>(round.space.garbage + 1);

  const Time began = env.now();
  std::vector<Holding> work = co_await choose_work(
      round.census, goal, Gaps(directory_.view(), headroom_.of_each_node(), share));
  const Relocator::Round moves{round.census, round.space, is_behind(),
                               std::bind_front(&Collector::may_order, this)};
  co_await relocator_.add_work(moves, work);
  ranking_time_ = env.now() - began;

  // Effort is counted in orders of the largest size, and small ones run several to each. Together
  // they fit in the cleaner's reserve, which is at least a 32nd of the pool.
  const auto nodes = std::ranges::count_if(directory_.view().nodes(), &pb::NodeView::up);
  const auto effort = static_cast<uint64_t>(
      1 + static_cast<double>(nodes) *
              std::max(goal.idle || relocator_.is_urgent() ? 1.0 : 0.25, 3 * goal.urgency));
  const uint64_t pool_blocks = round.space.live + round.space.garbage + round.space.room;
  round.order_blocks = std::clamp(pool_blocks / 64 / effort, kMinOrderBlocks, kMaxOrderBlocks);
  spdlog::debug("cleaning {} layers for {} blocks; live {}, garbage {}, room {}, inflow {}",
                work.size(), goal.blocks, round.space.live, round.space.garbage, round.space.room,
                round.space.inflow);
  round.moving.emplace(std::min(effort * round.order_blocks, pool_blocks / 64));
  round.deadline = env.now() + round.slice;
  std::vector<Task<>> tasks;
  tasks.reserve(work.size());
  for (Holding& victims : work) tasks.push_back(clean(round, std::move(victims)));
  co_await run_all(env, std::move(tasks), effort * kSmallOrdersPerLarge);
}

// An idle pool cleans every segment that is empty enough, so a layer that had none has none until
// it changes. Only when some room must be made are the best of all wanted.
Task<std::vector<Holding>> Collector::choose_work(const Census& census, Goal goal, Gaps gaps) {
  Env& env = tools_.meta.env;
  LayerSet layers = accounts_.pressing();
  if (goal.blocks > 0 && !goal.budget) {
    for (const auto& [id, account] : accounts_.all()) layers.insert(layers.end(), id);
  } else if (goal.idle) {
    layers.insert(accounts_.untidy().begin(), accounts_.untidy().end());
  }
  std::vector<Holding> holdings;
  std::vector<Holding> chores;
  for (const LayerId id : layers) {
    const Account& account = accounts_.at(id);
    const Census::Layer& layer = *census.find(id);
    if (!may_order(layer)) continue;
    if (goal.budget) accounts_.untidy().erase(id);
    if (tools_.pages.tired(8 + 4 * account.size())) co_await tools_.pages.rest();
    Holding holding = account.holding(layer, env.now());
    std::vector<Candidate> crowding = crowding_segments(holding);
    if (!crowding.empty() || account.has_pending(layer, env.now() - kAbandonedAfter) ||
        account.spent_layers(layer).size() > (goal.idle ? 0 : kMaxAbsorbed / 4)) {
      chores.push_back({id, std::move(crowding)});
    } else {
      holdings.push_back(std::move(holding));
    }
  }
  std::vector<Holding> work =
      co_await compute(env, [all = std::move(holdings), goal, gaps = std::move(gaps)]() mutable {
        gaps.drop_costly(all, goal.most_use);
        return choose_victims(std::move(all), goal);
      });
  work.insert(work.begin(), chores.begin(), chores.end());
  for (const Holding& victims : work) accounts_.untidy().insert(victims.layer);
  co_return work;
}

bool Collector::may_order(const Census::Layer& layer) const {
  const LayerId id = layer.record.id();
  return layer.can_clean && executor_.takes_orders(layer) && accounts_.has_or_wants(id) &&
         tools_.meta.env.now() >= accounts_.at(id).rest_until &&
         !executor_.change_notifier().spares(id);
}

Task<> Collector::clean(Round& round, Holding victims) {
  Env& env = tools_.meta.env;
  const Census::Layer& layer = *round.census.find(victims.layer);
  std::ranges::stable_partition(victims.segments, std::not_fn(is_recompressed));
  std::span<const Candidate> waiting = victims.segments;
  Semaphore::Permit turn;
  if (victims.recompresses && layer.owner.empty()) turn = co_await round.recompressing.acquire();
  while (env.now() <= round.deadline) {
    pb::Cleaning order;
    order.set_converts(victims.converts);
    order.set_recompresses(victims.recompresses);
    for (const LayerId id : accounts_.at(victims.layer).spent_layers(layer)) order.add_forget(id);
    const auto taken = waiting.first(add_victims(waiting, round.order_blocks, order));
    waiting = waiting.subspan(taken.size());
    uint64_t live = 0;
    for (const Candidate& victim : taken) live += victim.most_size();
    const Semaphore::Permit permit = co_await round.moving->acquire(live);
    if (!headroom_.allows(taken)) {
      probe("cleaner.out_of_headroom");
      co_return;
    }

    const Time began = env.now();
    const Result<pb::Cleaned> cleaned = co_await attempt(executor_.carry_out(layer, order));
    if (!cleaned) co_return accounts_.rest(victims.layer, cleaned.error(), began);
    round.more = true;
    for (const Candidate& victim : taken) budget_.spend(victim.on_budget ? victim.live_size() : 0);
    headroom_.note(*cleaned);
    accounts_.at(victims.layer).record_cleaning(taken, *cleaned, env.now());
    own_page_blocks_ += cleaned->written_blocks();
    for (const pb::Segment& segment : cleaned->survivors()) {
      own_page_blocks_ -= segment.blocks();
      relocator_.note_survivor(victims.layer, segment.group());
    }
    if (std::cmp_less(cleaned->emptied_size() + cleaned->out_of_reach_size(), taken.size())) {
      spdlog::warn("layer {:016x} has a block with no good copy: run `millpond check`",
                   victims.layer);
    }
    if (waiting.empty()) break;
  }
}

}  // namespace millpond::cleaner
