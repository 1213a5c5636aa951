#include "manager/membership/diagnosis.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace millpond::manager {
namespace {

// Three pools have been writing 8 MiB/s. Then two catch up, and the first keeps a queue of 2 s.
pb::Ailment ailment_of_a_pool_that_then_writes(uint64_t speed) {
  sim::World world;
  Env& env = world.process("manager").env();
  Liveness liveness(env);
  Roster::Records records;
  std::vector<pb::Heartbeat> beats(3);
  for (NodeId id = 1; id <= beats.size(); ++id) {
    pb::Node& node = records.nodes.emplace_back();
    node.set_id(id);
    node.set_boot(std::to_string(id));
    beats[id - 1].mutable_log()->set_boot(node.boot());
    beats[id - 1].mutable_pool()->set_boot(node.boot());
  }
  Diagnoses diagnoses;
  for (int second = 0; second < 20; ++second) {
    world.run_for(1s);
    for (pb::Heartbeat& beat : beats) {
      pb::PoolReport& pool = *beat.mutable_pool();
      const bool is_behind = second >= 10 && &beat == beats.data();
      const uint64_t usual = second < 10 ? 8 * kMiB : kMiB;
      pool.set_device_written_bytes(pool.device_written_bytes() + (is_behind ? speed : usual));
      pool.mutable_drive()->set_segment_microseconds(is_behind ? 2'000'000 : 100'000);
      liveness.hear(beat);
    }
    diagnoses = diagnose(records, liveness, diagnoses, env.now());
  }
  return diagnoses.at(1).ailment;
}

TEST(Diagnosing, APoolWithALongQueueIsSlowOnlyIfItWritesLittle) {
  EXPECT_EQ(ailment_of_a_pool_that_then_writes(8 * kMiB), pb::SOUND);
  EXPECT_EQ(ailment_of_a_pool_that_then_writes(kMiB), pb::SLOW_DRIVE);
}

}  // namespace
}  // namespace millpond::manager
