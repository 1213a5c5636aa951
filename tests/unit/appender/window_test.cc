#include "host/appender/window.h"

#include <gtest/gtest.h>

#include <array>

namespace millpond::appender {
namespace {

// Two hosts of twelve busy disks each, behind one queue.
class SharedQueue : public testing::Test {
 protected:
  static constexpr double kSpeedForEachDisk = 4.0 * kMiB / 12;

  // Gives the time in the queue, which hosts learn a round late.
  Duration run_round() {
    double queued = 0;
    for (const Window& host : hosts) queued += static_cast<double>(pending(host));
    const Duration took = std::exchange(next_, from_seconds(queued / kSpeedForEachDisk));
    now += std::max<Duration>(took, 50ms);
    for (Window& host : hosts) host.note_answer(now, took, pending(host));
    return took;
  }
  static uint64_t pending(const Window& host) { return std::min(host.bytes(), 64 * kKiB); }

  std::array<Window, 2> hosts;
  Time now = Time() + 1s;

 private:
  Duration next_ = 200ms;
};

TEST_F(SharedQueue, HostsGetTheSameThoughOneHasNeverSeenItEmpty) {
  hosts[0].note_answer(now, 1ms, kBlockBytes);
  hosts[1].note_answer(now, 20ms, kBlockBytes);
  std::array<double, 2> sent{};
  for (int round = 0; round < 300; ++round) {
    run_round();
    for (const size_t host : {0, 1}) sent.at(host) += static_cast<double>(pending(hosts.at(host)));
  }
  EXPECT_NEAR(sent[1] / sent[0], 1, 0.05);
}

TEST_F(SharedQueue, ComesToRest) {
  for (Window& host : hosts) host.note_answer(now, 1ms, kBlockBytes);
  for (int round = 0; round < 100; ++round) run_round();
  for (int round = 0; round < 100; ++round) ASSERT_NEAR(in_ms(run_round()), 90, 10);
}

}  // namespace
}  // namespace millpond::appender
