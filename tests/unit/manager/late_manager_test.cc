// What becomes of a host's calls in flight when their manager is late, and when it is gone.
#include <list>

#include "unit/manager/site.h"
#include "unit/probe_count.h"

namespace millpond::manager {
namespace {

class LateManager : public Site {
 protected:
  LateManager() {
    start(2, 3, 4);
    for (auto& [name, host] : hosts) {
      readers.emplace_back(host.process->env()).spawn(keep_reading(host));
    }
    world.run_for(1s);
  }

  Task<> keep_reading(Host& host) {
    for (;; co_await world.sleep(5ms)) {
      const Duration asked = world.now();
      meta::Reader reader(host.uplink->meta(), meta::Urgency::kUrgent);
      co_await reader.get(meta::cluster_key());
      longest = std::max(longest, world.now() - asked);
    }
  }

  Duration longest{};
  const ProbeCount abandoned{"cluster.manager_abandoned"};
  std::list<TaskGroup> readers;
};

TEST_F(LateManager, KeepsTheCallsThatItHas) {
  for (int round = 0; round < 20; ++round) {
    sim::Process& late = process(round % 2 == 0 ? "m0" : "m1");
    late.pause();
    world.run_for(850ms);
    late.resume();
    world.run_for(1s);
  }
  EXPECT_EQ(abandoned(), 0);
}

TEST_F(LateManager, KeepsThemForAsLongAsRepliesCome) {
  store.latency = {600ms, 600ms};
  for (const char* name : {"m0", "m1"}) {
    for (int round = 0; round < 10; ++round) {
      process(name).pause();
      world.run_for(700ms);
      process(name).resume();
      world.run_for(10ms);
    }
    world.run_for(3s);
  }
  EXPECT_EQ(abandoned(), 0);
}

TEST_F(LateManager, IsLeftAfterASecondOfSilence) {
  for (const char* name : {"m0", "m1"}) {
    process(name).pause();
    world.run_for(5s);
    process(name).resume();
    world.run_for(5s);
  }
  EXPECT_GE(abandoned(), hosts.size());
  EXPECT_LT(longest, 1100ms);
}

TEST_F(LateManager, IsLeftAtOnceWhenItIsKilled) {
  for (int round = 0; round < 10; ++round) {
    const char* name = round % 2 == 0 ? "m0" : "m1";
    process(name).kill();
    world.run_for(1030ms);
    start_manager(name);
    world.run_for(2s);
  }
  EXPECT_LT(longest, 100ms);
}

TEST_F(LateManager, IsLeftThoughItAnswersIfItHasLostEtcd) {
  for (const char* name : {"m0", "m1"}) {
    world.wires().cut(process(name), process("etcd"));
    world.run_for(10s);
    world.wires().heal_all();
    world.run_for(10s);
  }
  EXPECT_GE(abandoned(), hosts.size());
  EXPECT_LT(longest, 3500ms) << "a manager takes 3 s to give etcd up";
}

}  // namespace
}  // namespace millpond::manager
