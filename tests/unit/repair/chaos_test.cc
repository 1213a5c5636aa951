// Repair under faults at random moments, with two managers that both believe that they lead.
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "unit/pool/rig.h"

namespace millpond::repair {
namespace {

using pool::Rig;

class Chaos : public Rig {
 public:
  explicit Chaos(uint64_t seed) : Rig(seed % 4 == 0 ? 3 : 2, seed) {
    repair_delay = 2s;
    start_cluster(4);
    start_manager("rival");
    store.lost_reply_rate = 0.01;
    store.late_commit_rate = 0.02;
    for (const Node& node : nodes) old_disks_.push_back(node.drive().save());
    for (int i = 0; i < 3; ++i) host.spawn(work());
  }

  void run() {
    for (int i = 0; i < 25; ++i) {
      disturb();
      world.run_for(1ms * draw(1500));
    }
    world.run_for(5s);
    stopping_ = true;
    store.lost_reply_rate = store.late_commit_rate = 0;
    world.run_for(30s);
    wait_until_whole();
    expect_all_copies();
  }

 private:
  uint64_t draw(uint64_t bound) { return world.random()() % bound; }

  Task<> work() {
    while (!stopping_) {
      co_await try_write(1 + draw(12));
      if (!committed.empty()) {
        const Written written = committed[draw(committed.size())];
        co_await read_and_compare(written, 0, written.count, pool::Purpose::kPage);
      }
      co_await world.sleep(1ms * draw(200));
    }
  }

  // One node at a time loses data, and only when it may: anything else may happen meanwhile.
  void disturb() {
    const size_t index = draw(nodes.size());
    Node& node = nodes[index];
    sim::Process& manager = world.process(draw(2) == 0 ? "manager" : "rival");
    const Duration length = 1ms * draw(4000);
    const uint64_t fault = draw(8);
    spdlog::info("fault {}, on node{} or {}", fault, index, manager.name());
    switch (fault) {
      case 0:
        manager.kill();
        start_manager(manager.name());
        break;
      case 1:
        manager.pause();
        world.after(length, [&manager] { manager.resume(); });
        break;
      case 2:
        node.process.pause();
        world.after(length, [&node] { node.process.resume(); });
        break;
      case 3:
        world.wires().isolate(node.process);
        world.after(length, [this, &node] { world.wires().rejoin(node.process); });
        break;
      case 4:
        node.process.cut_power();
        world.after(length, [this, &node] { restart(node); });
        break;
      case 5:
        old_disks_[index] = node.drive().save();
        break;
      default:
        wait_until_whole();
        node.process.kill();
        if (draw(3) == 0) old_disks_[index] = {};
        node.drive().restore(old_disks_[index]);
        start(node);
    }
  }

  std::vector<sim::Drive::Image> old_disks_;
  bool stopping_ = false;
};

// MILLPOND_SEEDS=FIRST-LAST names other seeds.
TEST(RepairChaos, EveryCommittedSegmentEndsWithAllItsCopies) {
  const char* wanted = std::getenv("MILLPOND_SEEDS");
  const std::string range = wanted == nullptr ? "1-8" : wanted;
  const uint64_t last = std::stoull(range.substr(range.find('-') + 1));
  for (uint64_t seed = std::stoull(range); seed <= last && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_NO_THROW(Chaos(seed).run());
  }
}

}  // namespace
}  // namespace millpond::repair
