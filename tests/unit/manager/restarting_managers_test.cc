// Commands while two managers are killed and started in turn.
#include "protocol/admin/methods.h"
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

class RestartingManagers : public Site {
 protected:
  RestartingManagers() { start(2, 3, 2); }

  Task<> restart_in_turn(Duration until = 1h) {
    for (int kills = 0; world.now() < until; ++kills) {
      const char* name = kills % 2 == 0 ? "m0" : "m1";
      process(name).kill();
      co_await world.sleep(between_kills / 3);
      start_manager(name);
      co_await world.sleep(between_kills * 2 / 3);
    }
  }

  Duration between_kills = 100ms;
};

// A fixed pause between attempts would fall into step with some of these paces.
TEST_F(RestartingManagers, HoldUpNoCommandForLong) {
  TaskGroup restarts(process("operator").env());
  restarts.spawn(restart_in_turn());
  for (; between_kills <= 300ms; between_kills += 2ms) {
    const Duration began = world.now();
    const std::string name = fmt::format("d{}", between_kills / 1ms);
    create(name);
    admin::require_success(attach({name}));
    EXPECT_LT((world.now() - began) / 1ms, 600) << name;
  }
}

// The limit is for a command that kills them itself.
TEST_F(RestartingManagers, UseUpNoPatienceWhileTheyWorkUpToALimit) {
  create("d");
  for (auto& [name, host] : hosts) host.process->pause();
  between_kills = 1s;
  TaskGroup restarts(process("operator").env());
  restarts.spawn(restart_in_turn());
  const Duration began = world.now();
  EXPECT_EQ(refusal(admin::kAttach, about<pb::AttachRequest>("d")), Code::kUnavailable);
  EXPECT_GT((world.now() - began) / 1s, 59);
  EXPECT_LT((world.now() - began) / 1s, 90);
}

}  // namespace
}  // namespace millpond::manager
