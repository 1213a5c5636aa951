#include "sim/cluster/scenario.h"

#include <spdlog/spdlog.h>

#include "protocol/cluster/level.h"
#include "protocol/meta/lineage.h"
#include "runtime/base/mix.h"
#include "runtime/base/probe.h"
#include "sim/checker/checker.h"
#include "sim/cluster/audit.h"
#include "sim/cluster/cache_faults.h"
#include "sim/cluster/customers.h"
#include "sim/cluster/drill.h"
#include "sim/cluster/key_replacement.h"
#include "sim/cluster/nemesis.h"
#include "sim/cluster/room_watch.h"
#include "sim/cluster/strangers.h"
#include "sim/cluster/transfers.h"

namespace millpond::sim {

namespace {

constexpr Duration kWindDown = 3min;
constexpr Duration kWholeRun = 1h;

Task<> calm_down(Stage& stage) {
  co_await stage.env.sleep(stage.plan.chaos);
  spdlog::warn("no more faults or commands are started");
  stage.calm = true;
}

// In that order, since `key replace` refuses once there is a tenant.
Task<> replace_key_and_add_customer(Stage& stage) {
  if (stage.plan.replaces_key) co_await replace_master_key(stage);
  if (stage.plan.has_customer) co_await race_for_quota(stage);
}

Task<> chaos(Stage& stage, Operator& people, Transfers& transfers, Nemesis& nemesis) {
  std::vector<Task<>> actors;
  actors.push_back(calm_down(stage));
  actors.push_back(nemesis.run());
  actors.push_back(people.run());
  actors.push_back(transfers.run());
  actors.push_back(send_strangers(stage));
  actors.push_back(meddle_with_caches(stage));
  if (stage.plan.upgrades) actors.push_back(finish_upgrade(stage));
  actors.push_back(replace_key_and_add_customer(stage));
  return with_timeout(stage.env, stage.plan.chaos + kWindDown,
                      run_all(stage.env, std::move(actors)));
}

Task<> play(Stage& stage, Operator& people, Nemesis& nemesis, std::string& phase) {
  const auto begin = [&](const char* name) { spdlog::warn("phase: {}", phase = name); };
  begin("start");
  // Before the nodes have a copy, only a backup makes good the loss of etcd.
  const uint32_t level = stage.plan.loses_etcd ? meta::kCopyLevel : cluster::kOldestLevel;
  if (stage.plan.upgrades) hold_back_upgrade(stage, level);
  co_await await_health(stage);
  if (stage.plan.drill) {
    begin("drill");
    co_return co_await drill(stage, people);
  }
  begin("chaos");
  Transfers transfers(stage, people);
  co_await chaos(stage, people, transfers, nemesis);
  // Reading first also tests the cluster while it is still mending.
  if (stage.random.chance(0.5)) {
    begin("recovery");
    co_await await_health(stage);
  }
  begin("reading");
  co_await read_everything(stage, people);
  begin("recovery");
  co_await await_health(stage);
  begin("reaping");
  co_await dismiss_customer(stage);
  co_await await_reaping(stage, transfers);
  if (stage.plan.upgrades && !stage.plan.pool_may_fill) {
    begin("conversion");
    co_await await_conversion(stage);
    co_await read_everything(stage, people);
  }
  if (stage.plan.replaces_key && !stage.plan.pool_may_fill) {
    begin("rekeying");
    co_await await_rekeying(stage);
    co_await read_everything(stage, people);
  }
  begin("check");
  co_await check_copies(stage);
  if (stage.random.chance(0.1)) {
    // Time for the cleaner to merge and move whatever it will.
    begin("rest");
    co_await stage.env.sleep(70s);
    co_await read_everything(stage, people);
  }
  if (stage.plan.pool_may_fill) {
    begin("destage");
    co_await destage_everything(stage);
  }
  if (stage.random.chance(0.2) || nemesis.overflows_logs) {
    begin("deletion");
    co_await delete_everything(stage);
  }
}

}  // namespace

Verdict run_scenario(uint64_t seed) {
  World world(seed);
  Plan plan = Plan::draw(world.random());
  // Each is drawn by itself, and leaves the rest of the plan as it is.
  const auto draws = [seed](uint64_t kind) { return mix(seed, kind) % 5 == 0; };
  plan.upgrades = draws(1) && !plan.drill;
  plan.replaces_key = seed % 7 == 3 && !plan.drill;
  plan.has_customer = draws(2);
  plan.loses_etcd = draws(3);
  if (seed % 38 == 5 && !plan.drill) plan_full_pools(plan);
  const bool overflows_logs = seed % 19 == 11 && !plan.drill && !plan.pool_may_fill;
  if (overflows_logs) Nemesis::plan_overflow(plan);
  spdlog::warn("seed {}: {}", seed, plan.describe());
  Stage stage(world, plan);
  stage.cluster.durable_writes();
  Operator people(stage);
  Nemesis nemesis(stage);
  nemesis.overflows_logs = overflows_logs;
  const RoomWatch room(stage);

  Verdict verdict;
  std::string phase;
  const uint64_t forbidden = probe_counts()["rpc.host_forbidden"];
  try {
    world.run(stage.process, play(stage, people, nemesis, phase), kWholeRun);
  } catch (const std::runtime_error& error) {
    verdict.failure =
        fmt::format("in phase {}, at {} ms: {}", phase, world.now() / 1ms, error.what());
  }
  if (probe_counts()["rpc.host_forbidden"] != forbidden) {
    verdict.failure = "a host was refused as if it had been stolen: look for 'may not' in the log";
  }
  if (!room.violation().empty()) verdict.failure = room.violation();
  // A wrong answer matters more than whatever else went wrong after it.
  if (const std::vector<Violation> violations = check(stage.history); !violations.empty()) {
    verdict.failure = fmt::format("promise {} is broken {}",
                                  std::to_underlying(violations[0].broken), violations[0].what);
  }
  verdict.trace = world.trace();
  verdict.steps = world.steps();
  verdict.virtual_time = world.now();
  verdict.requests = std::ranges::count(stage.history.accesses, History::Outcome::kDone,
                                        &History::Access::outcome);
  return verdict;
}

}  // namespace millpond::sim
