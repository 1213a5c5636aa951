#include "manager/membership/diagnosis.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace millpond::manager {
namespace {

class Diagnosing : public testing::Test {
 protected:
  struct Pool {
    uint64_t speed;
    Duration queue = 100ms;
  };

  Diagnosing() {
    for (NodeId id = 1; id <= beats_.size(); ++id) {
      pb::Node& node = records_.nodes.emplace_back();
      node.set_id(id);
      node.set_boot(std::to_string(id));
      beats_[id - 1].mutable_log()->set_boot(node.boot());
      beats_[id - 1].mutable_pool()->set_boot(node.boot());
    }
  }

  // Gives the impairment of the first of three pools.
  pb::Impairment run(int seconds, Pool first, Pool others) {
    for (int second = 0; second < seconds; ++second) {
      world_.run_for(1s);
      for (pb::Heartbeat& beat : beats_) {
        const Pool& own = &beat == beats_.data() ? first : others;
        pb::PoolReport& pool = *beat.mutable_pool();
        pool.set_device_written_bytes(pool.device_written_bytes() + own.speed);
        pool.mutable_drive()->set_segment_microseconds(own.queue / 1us);
        liveness_.hear(beat);
      }
      diagnoses_ = diagnose(records_, liveness_, diagnoses_, env_.now());
    }
    return diagnoses_.at(1).impairment;
  }
  void run(int seconds, Pool all) { run(seconds, all, all); }

 private:
  sim::World world_;
  Env& env_ = world_.process("manager").env();
  Liveness liveness_{env_};
  Roster::Records records_;
  std::vector<pb::Heartbeat> beats_{3};
  Diagnoses diagnoses_;
};

TEST_F(Diagnosing, APoolWithALongQueueIsNotSlowIfItWritesMuch) {
  run(10, {8 * kMiB});
  EXPECT_EQ(run(10, {8 * kMiB, 2s}, {kMiB}), pb::SOUND);
}

TEST_F(Diagnosing, ButItIsIfItWritesLittle) {
  run(10, {8 * kMiB});
  EXPECT_EQ(run(10, {kMiB, 2s}, {kMiB}), pb::SLOW_DRIVE);
}

TEST_F(Diagnosing, ABurstIsNoMeasureOnceEveryPoolHasFallenBehind) {
  run(3, {64 * kMiB});
  run(4, {8 * kMiB});
  run(4, {8 * kMiB, 2s});
  EXPECT_EQ(run(10, {8 * kMiB, 2s}, {kMiB}), pb::SOUND);
  EXPECT_EQ(run(10, {kMiB, 2s}, {kMiB}), pb::SLOW_DRIVE);
}

TEST_F(Diagnosing, ThePoolThatIsFirstToReportARushIsNotSlow) {
  run(10, {64 * kMiB});
  run(10, {kMiB});
  EXPECT_EQ(run(1, {8 * kMiB, 2s}, {8 * kMiB}), pb::SOUND);
}

}  // namespace
}  // namespace millpond::manager
