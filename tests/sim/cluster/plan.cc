#include "sim/cluster/plan.h"

#include <fmt/core.h>

namespace millpond::sim {
namespace {

// So that a seed keeps the rest of its run.
void draw_without_advancing(Plan& plan, const Random& random) {
  plan.open_segments = Random(random).one_of({0, 0, 0, 4, 16, 64});
  plan.unused_stay = Random(random).one_of<Duration>({1min, 2s, 300ms, 300ms, 1min});
  plan.cold_after = Random(random).one_of<Duration>({1s, 48h, 1s, 4s, 48h, 1s, 48h});
}

}  // namespace

Plan Plan::draw(Random& random) {
  Plan plan{};
  plan.copies = random.chance(0.25) ? 3 : 2;
  plan.nodes = static_cast<int>(random.between(plan.copies + 1, 5));
  plan.hosts = static_cast<int>(random.between(2, 3));
  plan.managers = static_cast<int>(random.between(1, 2));
  plan.log_bytes = random.one_of({4, 4, 8}) * kMiB;
  plan.pool_may_fill = random.chance(0.1);
  plan.pool_bytes = (plan.pool_may_fill ? random.one_of({8, 8, 16}) : 256) * kMiB;
  plan.cache_bytes = random.one_of({1, 16}) * kMiB;
  plan.host_bytes = random.one_of({1, 2, 16}) * kMiB;
  plan.destage_limit = random.chance(0.1) ? kMiB : 0;
  plan.repair_delay = random.one_of<Duration>({2s, 5s, 20s});

  plan.chaos = random.between(5s, 25s);
  plan.fault_streams = random.one_of({0, 1, 1, 1, 2, 2, 2, 3, 3, 4});
  plan.fault_gap = random.one_of<Duration>({300ms, 2s, 5s});
  plan.longest_fault = random.one_of<Duration>({1s, 4s, 8s});
  plan.fault_share = random.one_of({0.15, 0.4, 0.8});

  plan.max_disks = random.between(1, 5);
  plan.max_snapshots = random.between(1, 6);
  plan.window_bytes = random.one_of({16, 64, 256}) * kKiB;
  plan.command_gap = random.one_of<Duration>({200ms, 1s, 3s});
  plan.burst_gap = random.one_of<Duration>({150ms, 400ms, 1s});
  plan.longest_life = random.one_of<Duration>({1s, 5s, 20s});
  plan.write_budget = random.one_of({1, 4, 12}) * kMiB;
  plan.large_share = random.one_of({0.0, 0.03, 0.2});
  if (plan.pool_may_fill) {
    plan.window_bytes = random.one_of({512, 2048}) * kKiB;
    plan.max_disks = random.between(2, 5);
    plan.write_budget = 24 * kMiB;
    plan.large_share = 0.3;
  }
  // Now and then enough scattered blocks for maps of several pages and levels.
  if (random.chance(0.02) && !plan.pool_may_fill) {
    plan.window_bytes = 4 * kMiB;
    plan.max_disks = 1;
    plan.max_snapshots = 2;
    plan.burst_gap = 10ms;
    plan.large_share = 0;
  }
  plan.drill = random.chance(0.05) && !plan.pool_may_fill && plan.destage_limit == 0;
  if (plan.drill && random.chance(0.75)) plan.log_bytes = kRoomyLog;
  plan.transfers = random.chance(0.15) ? random.between(1, 6) : 0;
  plan.more_shards = random.one_of({0, 1, 2});
  if (random.chance(0.25) && !plan.pool_may_fill && !plan.drill) {
    plan.more_drives = random.one_of({1, 1, 2});
    plan.more_thread_pairs = random.one_of({0, 1});
  }
  plan.host_cache_bytes = random.one_of({0, 3, 16}) * kMiB;
  plan.allows_all = random.chance(0.25);
  plan.libvirt_share = plan.allows_all ? 0 : random.one_of({0.0, 0.3, 0.9});
  plan.allows_all |= plan.libvirt_share > 0;
  plan.stranger_gap = random.one_of<Duration>({100ms, 1s, 5s});
  if (random.chance(plan.drill ? 0.4 : 0.15)) {
    plan.racks = static_cast<int>(random.between(plan.copies + 1, 4));
    plan.nodes = static_cast<int>(random.between(plan.racks + 2, 2L * plan.racks));
    plan.hosts = static_cast<int>(random.between(3, 5));
    plan.managers = 3;
    plan.more_drives = std::min(plan.more_drives, 1);
  }
  plan.more_loops = random.one_of({0, 1, 2, 3});
  plan.more_disks_a_loop = random.one_of({0, 0, 1});
  plan.restlessness = random.one_of({0.0, 0.1, 0.9});
  plan.confirm_reads = random.chance(0.6);
  draw_without_advancing(plan, random);
  return plan;
}

std::string Plan::describe() const {
  return fmt::format(
      "{} copies on {} nodes with {} drives each, {} hosts, {} managers; logs of {} MiB, pools of "
      "{} MiB, hosts of {} "
      "MiB; destage limit {}; repair after {} s; {} streams of faults for {} ms{}",
      copies, nodes, 1 + more_drives, hosts, managers, log_bytes / kMiB, pool_bytes / kMiB,
      host_bytes / kMiB, destage_limit, repair_delay / 1s, fault_streams, chaos / 1ms,
      racks == 0 ? "" : fmt::format("; {} racks", racks));
}

}  // namespace millpond::sim
