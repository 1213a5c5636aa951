#include <gmock/gmock.h>

#include <numeric>

#include "plant.h"

namespace millpond::admission {
namespace {

constexpr uint64_t kLogBytes = 64 * kMiB;
constexpr double kDestageSpeed = 4 * kMiB;

double sum(std::span<const double> values) { return std::reduce(values.begin(), values.end()); }

double jain_index(std::span<const double> values) {
  const double squares = std::inner_product(values.begin(), values.end(), values.begin(), 0.0);
  const double index = sum(values) * sum(values) / static_cast<double>(values.size()) / squares;
  testing::Test::RecordProperty("jain", fmt::format("{:.4f}", index));
  return index;
}

// How far the worst second is from the mean, as a part of it.
double swing(const Plant::Outcome& outcome) {
  const std::vector<double>& seconds = outcome.bytes_by_second;
  const double mean = sum(seconds) / static_cast<double>(seconds.size());
  const auto [least, most] = std::ranges::minmax(seconds);
  return std::max(most - mean, mean - least) / mean;
}

Duration p99_from(size_t first_guest, const Plant::Outcome& outcome) {
  std::vector<Duration> all;
  for (const auto& guest : std::span(outcome.latencies).subspan(first_guest)) {
    all.insert(all.end(), guest.begin(), guest.end());
  }
  std::ranges::sort(all);
  const Duration p99 = all.at(all.size() * 99 / 100);
  testing::Test::RecordProperty("p99_us", fmt::format("{}", p99 / 1us));
  return p99;
}

void expect_steady(const Plant::Outcome& outcome, double destage_speed = kDestageSpeed) {
  const double busy =
      outcome.destaged_bytes / destage_speed / static_cast<double>(outcome.bytes_by_second.size());
  testing::Test::RecordProperty("swing", fmt::format("{:.3f}", swing(outcome)));
  testing::Test::RecordProperty("destage_busy", fmt::format("{:.3f}", busy));
  testing::Test::RecordProperty("refusals", fmt::format("{}", outcome.refusals));
  EXPECT_LE(swing(outcome), 0.25) << testing::PrintToString(outcome.bytes_by_second);
  EXPECT_GE(busy, 0.9);
  EXPECT_EQ(outcome.refusals, 0);
}

TEST(OverloadTest, ALogThatKeepsUpHoldsNobodyBack) {
  Plant plant(kLogBytes, kDestageSpeed);
  for (size_t i = 0; i < 100; ++i) plant.add({.host = i % 4, .depth = 4, .requests_per_second = 8});
  EXPECT_EQ(plant.run(40s).throttled_renewals, 0);
}

TEST(OverloadTest, ManyDisksAtThreeTimesTheDestageSpeedRunSteadily) {
  Plant plant(kLogBytes, kDestageSpeed);
  for (size_t i = 0; i < 1000; ++i) plant.add({.host = i % 30, .requests_per_second = 3});
  EXPECT_EQ(plant.run(15s).refusals, 0);
  const Plant::Outcome outcome = plant.run(100s);
  expect_steady(outcome);
  EXPECT_GE(jain_index(outcome.bytes), 0.98);
}

TEST(OverloadTest, SharesAreEqualWhateverTheDepthSizeOrHostAndLightDisksDoNotWait) {
  Plant plant(kLogBytes, kDestageSpeed);
  constexpr size_t kHogs = 48;
  for (size_t i = 0; i < kHogs; ++i) {
    const uint64_t bytes = kBlockBytes << (i % 3 * 2);
    // From 3 to 15 times a fair share, so that equal demands cannot pass for equal shares.
    const uint64_t demand = (i % 5 + 1) * 256 * kKiB;
    plant.add({.host = i < 40 ? 0 : i - 39,
               .request_bytes = bytes,
               .depth = i % 2 == 0 ? 1 : 16,
               .requests_per_second = static_cast<double>(demand) / static_cast<double>(bytes)});
  }
  for (size_t i = 0; i < 40; ++i) plant.add({.host = i % 9, .requests_per_second = 8});
  plant.run(25s);
  const Plant::Outcome outcome = plant.run(60s);
  expect_steady(outcome);
  EXPECT_GE(jain_index(std::span(outcome.bytes).first(kHogs)), 0.99);
  EXPECT_LE(p99_from(kHogs, outcome), 5ms);
}

TEST(OverloadTest, SettlesAfterARushThatFillsTheLogBeforeAnyGrantArrives) {
  Plant plant(kLogBytes, kDestageSpeed);
  for (size_t i = 0; i < 48; ++i) {
    plant.add({.host = i % 4, .request_bytes = 16 * kKiB, .depth = 16});
  }
  EXPECT_GT(plant.run(50s).refusals, 0);
  expect_steady(plant.run(30s));
}

TEST(OverloadTest, SharesFollowWeights) {
  Plant plant(kLogBytes, kDestageSpeed);
  for (size_t i = 0; i < 40; ++i) {
    plant.add({.host = i % 3, .requests_per_second = 75, .weight = i % 2 == 0 ? 100U : 300U});
  }
  plant.run(25s);
  const Plant::Outcome outcome = plant.run(40s);
  expect_steady(outcome);
  EXPECT_NEAR(outcome.bytes[1] / outcome.bytes[0], 3, 0.1);
}

TEST(OverloadTest, FollowsThePoolDownAndUpAndThenLetsGo) {
  Plant plant(kLogBytes, kDestageSpeed);
  for (size_t i = 0; i < 200; ++i) {
    plant.add({.host = i % 8, .request_bytes = 16 * kKiB, .requests_per_second = 3});
  }
  plant.run(20s);
  plant.set_destage_speed(kDestageSpeed / 2);
  EXPECT_EQ(plant.run(25s).refusals, 0);
  expect_steady(plant.run(20s), kDestageSpeed / 2);
  plant.set_destage_speed(kDestageSpeed);
  plant.run(15s);
  expect_steady(plant.run(20s));
  plant.set_destage_speed(100 * kDestageSpeed);
  plant.run(10s);
  EXPECT_EQ(plant.run(5s).throttled_renewals, 0);
}

}  // namespace
}  // namespace millpond::admission
