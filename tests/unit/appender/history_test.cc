#include "host/appender/history.h"

#include <gtest/gtest.h>

#include <bit>

namespace millpond::appender {
namespace {

constexpr DiskId kDisk = 7;
const BootId kBoot = "the boot in the epoch";

pb::Epoch& add_epoch(pb::Disk& disk, log::EpochId id, int members, std::optional<Seq> end = {}) {
  disk.set_id(kDisk);
  pb::Epoch& epoch = *disk.add_epochs();
  epoch.set_id(id);
  if (end) epoch.set_end(*end);
  for (int node = 0; node < members; ++node) {
    pb::Member& member = *epoch.add_members();
    member.set_node(node);
    member.set_boot(kBoot);
  }
  return epoch;
}

log::RecordHeader header(log::EpochId epoch, Seq seq, Seq mark = 0) {
  return {.disk = kDisk, .epoch = epoch, .seq = seq, .mark = mark, .offset = epoch};
}

Testimony holding(std::vector<log::RecordHeader> headers) {
  return {.boot = kBoot, .headers = std::move(headers)};
}

enum class State : uint8_t { kComplete, kUnsure, kDamaged, kGone, kSilent };
enum class Outcome : uint8_t { kServe, kWait, kLoss };

// The rule as it is worded, one subset at a time.
Outcome by_the_rule(const std::vector<State>& states, int copies) {
  Outcome outcome = Outcome::kServe;
  for (unsigned subset = 0; subset < 1U << states.size(); ++subset) {
    if (std::popcount(subset) != copies) continue;
    const auto has = [&](State wanted) {
      for (size_t i = 0; i < states.size(); ++i) {
        if ((subset >> i & 1) != 0 && states[i] == wanted) return true;
      }
      return false;
    };
    if (has(State::kComplete)) continue;
    if (has(State::kSilent)) return Outcome::kWait;
    if (!has(State::kUnsure)) outcome = Outcome::kLoss;
  }
  return outcome;
}

Outcome judged(const std::vector<State>& states, int copies) {
  pb::Disk disk;
  add_epoch(disk, 1, static_cast<int>(states.size()));
  Testimonies testimonies;
  for (size_t node = 0; node < states.size(); ++node) {
    if (states[node] == State::kSilent) continue;
    testimonies[node] = {.gone = states[node] == State::kGone,
                         .boot = states[node] == State::kUnsure ? "a later boot" : kBoot,
                         .damaged = states[node] == State::kDamaged};
  }
  const std::optional<History> history = judge(disk, copies, testimonies);
  if (!history) return Outcome::kWait;
  return history->loss.empty() ? Outcome::kServe : Outcome::kLoss;
}

TEST(History, AbsenceIsProvedForEveryCombinationOfAnswers) {
  for (const auto [copies, members] : {std::pair{2, 2}, {2, 3}, {3, 3}, {3, 4}}) {
    int combinations = 1;
    for (int i = 0; i < members; ++i) combinations *= 5;
    for (int combination = 0; combination < combinations; ++combination) {
      std::vector<State> states;
      for (int rest = combination; std::ssize(states) < members; rest /= 5) {
        states.push_back(static_cast<State>(rest % 5));
      }
      EXPECT_EQ(judged(states, copies), by_the_rule(states, copies))
          << copies << " of " << members << ", combination " << combination;
    }
  }
}

TEST(History, JoinsTheNodesAnswersAndStopsAtTheFirstGap) {
  pb::Disk disk;
  disk.set_destaged(10);
  add_epoch(disk, 1, 3);
  const auto history = judge(disk, 2,
                             {{0, holding({header(1, 11, 10), header(1, 15, 11)})},
                              {1, holding({header(1, 12, 11), header(1, 13, 11)})}});
  ASSERT_TRUE(history);
  EXPECT_EQ(history->records.size(), 3U);
  EXPECT_EQ(history->mark, 11U);
  EXPECT_EQ(history->loss, "");
}

TEST(History, IgnoresRecordsPastAnEndAndOfUnlistedEpochs) {
  pb::Disk disk;
  add_epoch(disk, 1, 3, 1);
  add_epoch(disk, 3, 3);
  const Testimony all = holding(
      {header(1, 1), header(1, 2), header(1, 3), header(2, 2), header(2, 3, 2), header(3, 2, 1)});
  const auto history = judge(disk, 2, {{0, all}, {1, all}});
  ASSERT_TRUE(history);
  ASSERT_EQ(history->records.size(), 2U);
  EXPECT_EQ(history->records[1].epoch, 3U);
  EXPECT_EQ(history->mark, 1U);
}

TEST(History, ABreakBelowAMarkWaitsForEveryNodeAndIsThenALoss) {
  pb::Disk disk;
  add_epoch(disk, 1, 3);
  Testimonies testimonies{{0, holding({header(1, 2, 1)})}, {1, holding({})}};
  EXPECT_FALSE(judge(disk, 2, testimonies));
  testimonies[2] = {.gone = true};
  EXPECT_NE(judge(disk, 2, testimonies)->loss, "");
  testimonies[2] = holding({header(1, 1)});
  EXPECT_EQ(judge(disk, 2, testimonies)->loss, "");
}

TEST(History, AnEndOrACutProvesThatRecordsExisted) {
  const Testimonies empty{{0, holding({})}, {1, holding({})}, {2, holding({})}};
  pb::Disk ended;
  add_epoch(ended, 1, 3, 4);
  add_epoch(ended, 2, 3);
  EXPECT_NE(judge(ended, 2, empty)->loss, "");

  pb::Disk cut;
  add_epoch(cut, 1, 3);
  cut.add_cuts()->set_through(1);
  EXPECT_NE(judge(cut, 2, empty)->loss, "");
}

}  // namespace
}  // namespace millpond::appender
