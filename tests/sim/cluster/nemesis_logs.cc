// The fault that makes logs overflow to their pools.
#include <spdlog/spdlog.h>

#include "runtime/base/probe.h"
#include "sim/cluster/nemesis.h"

namespace millpond::sim {

namespace {

// An owner looks for lost logs every 25 s, and acts on its second look.
constexpr Duration kLongestWaitForOverflow = 55s;

}  // namespace

void Nemesis::plan_overflow(Plan& plan) {
  plan.chaos += kLongestWaitForOverflow;
  plan.log_bytes = 4 * kMiB;
  plan.max_disks = 5;
  plan.window_bytes = 256 * kKiB;
  plan.command_gap = 200ms;
  plan.burst_gap = 1s;
  plan.longest_life = 20s;
  plan.write_budget = 24 * kMiB;
  plan.large_share = 0.5;
}

// Without etcd nothing is destaged, so guests fill the logs. A node then stays down until owners
// copy its records to logs that have no room for them. The other faults begin at that moment.
Task<> Nemesis::overflow_logs(Task<> other_faults) {
  co_await stage_.env.sleep(2s);
  co_await stage_.writing.wait_until(stage_.env.now() + 2s);
  stage_.history.faults.push_back({.start = stage_.tick()});
  spdlog::warn("fault: etcd is down, and guests fill the logs");
  ++store_outages_;
  cluster_.store().available = false;
  stage_.hurry_until = stage_.env.now() + 2s;
  stage_.hurried.notify_all();
  co_await stage_.env.sleep(3s);

  Member& node = *idle_member(Role::kNode);
  spdlog::warn("fault: {} loses power", node.name());
  node.struck = true;
  node.process.cut_power();
  const auto batches = [] {
    const auto found = probe_counts().find("log.overflowed");
    return found == probe_counts().end() ? 0 : found->second;
  };
  const Time deadline = stage_.env.now() + kLongestWaitForOverflow;
  for (const uint64_t before = batches(); batches() == before && stage_.env.now() < deadline;) {
    co_await stage_.env.sleep(100ms);
  }
  std::vector<Task<>> rest;
  rest.push_back(end_overflow(node));
  rest.push_back(std::move(other_faults));
  co_await run_all(stage_.env, std::move(rest));
}

Task<> Nemesis::end_overflow(Member& node) {
  Interval& fault = stage_.history.faults.front();
  co_await hold();
  spdlog::warn("fault over: etcd is up");
  cluster_.store().available = --store_outages_ == 0;
  co_await hold();
  spdlog::warn("fault over: {} starts", node.name());
  cluster_.start(node);
  node.struck = false;
  fault.end = stage_.tick();
}

}  // namespace millpond::sim
