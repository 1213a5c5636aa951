#include "host/appender/history.h"

#include <gtest/gtest.h>

#include <bit>

#include "protocol/meta/lineage.h"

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

TEST(History, AMemberMayHoldARecordUnlessItHasAnsweredWithoutIt) {
  pb::Disk disk;
  add_epoch(disk, 1, 3);
  const auto history = judge(
      disk, 2,
      {{0, holding({header(1, 1), header(1, 2)})}, {1, holding({header(1, 2), header(9, 1)})}});
  ASSERT_TRUE(history);
  EXPECT_EQ(history->holders, (std::vector<std::bitset<8>>{0b101, 0b111}));
}

// A log learns only after a while that a disk no longer needs its earlier boots.
TEST(History, DamageFromBeforeABootSpoilsOnlyTheEpochsOfEarlierBoots) {
  pb::Disk disk;
  add_epoch(disk, 1, 3);
  const auto is_lost = [&](const Testimony& two) {
    return !judge(disk, 2, {{0, two}, {1, two}, {2, holding({})}}).value_or(History()).loss.empty();
  };
  EXPECT_FALSE(is_lost({.boot = kBoot, .damaged = true, .whole_since_boot = true}));
  EXPECT_TRUE(is_lost({.boot = kBoot, .damaged = true}));
  EXPECT_TRUE(is_lost({.boot = "a later boot", .damaged = true, .whole_since_boot = true}));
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

TEST(History, SoDoesAMarkOfAnOpenEpoch) {
  Testimonies testimonies{{0, holding({})}, {1, holding({})}, {2, holding({})}};
  pb::Disk disk;
  add_epoch(disk, 1, 3, 0);
  add_epoch(disk, 2, 3);
  testimonies[2].acknowledged = {{1, 4}, {3, 4}};
  EXPECT_EQ(judge(disk, 2, testimonies)->loss, "");
  testimonies[2].acknowledged[2] = 1;
  EXPECT_NE(judge(disk, 2, testimonies)->loss, "");
}

TEST(History, ATornRecordIsDoubtfulOnlyIfItsPartnerIsLost) {
  const Testimony sound{.boot = "a later boot"};
  const Testimony gone{.gone = true};
  Testimony torn = sound;
  torn.torn[1] = 1;
  const auto is_doubtful = [](int copies, const std::vector<Testimony>& answers) {
    pb::Disk disk;
    add_epoch(disk, 1, copies + 1);
    Testimonies testimonies;
    for (const Testimony& answer : answers) testimonies.emplace(testimonies.size(), answer);
    return judge(disk, copies, testimonies).value().is_doubtful;
  };
  EXPECT_TRUE(is_doubtful(2, {torn, gone, sound}));
  EXPECT_FALSE(is_doubtful(2, {torn, torn, torn})) << "a power cut";
  EXPECT_FALSE(is_doubtful(2, {sound, gone, sound}));
  EXPECT_FALSE(is_doubtful(2, {torn, gone, holding({header(1, 1)})}));
  EXPECT_FALSE(is_doubtful(3, {torn, gone, sound, sound}));
  EXPECT_TRUE(is_doubtful(3, {torn, gone, gone, sound}));
}

TEST(History, AfterARestoreOneLogAloneVouchesForNoTail) {
  const Testimony reused{.boot = "a later boot"};
  const Testimony empty{.boot = "a later boot", .unbroken = true};
  Testimony holder = empty;
  holder.headers = {header(1, 1)};
  const auto serves = [](const std::vector<Testimony>& answers) {
    pb::Disk disk;
    disk.set_term(meta::first_count(1));
    add_epoch(disk, 1, static_cast<int>(answers.size()));
    Testimonies testimonies;
    for (const Testimony& answer : answers) testimonies.emplace(testimonies.size(), answer);
    return judge(disk, 2, testimonies).value().loss.empty();
  };
  EXPECT_FALSE(serves({holder, reused}));
  EXPECT_FALSE(serves({holder, reused, empty}));
  EXPECT_FALSE(serves({empty, reused, empty}));
  EXPECT_TRUE(serves({holder, holder, reused}));
  EXPECT_TRUE(serves({empty, empty, empty}));
}

// A disk whose epoch knows its three logs, all of which have restarted since.
class RecordedLoss : public testing::Test {
 protected:
  RecordedLoss() {
    for (pb::Member& member : *add_epoch(disk, 1, 3).mutable_members()) member.set_log(5);
  }
  static Testimony sound(std::vector<log::RecordHeader> headers = {}) {
    return {.boot = "a later boot", .log = 5, .unbroken = true, .headers = std::move(headers)};
  }
  // Records the verdict, as a takeover does.
  bool stays_down(Testimony first, Testimony second, Testimony third = sound()) {
    disk.set_loss(judge(disk, 2, {{0, first}, {1, second}, {2, third}}).value().loss);
    return !disk.loss().empty();
  }

  pb::Disk disk;
  const Testimony gone{.gone = true};
};

TEST_F(RecordedLoss, OutlastsTheRecordThatShowedIt) {
  ASSERT_TRUE(stays_down(sound({header(1, 3, 2)}), sound()));
  EXPECT_TRUE(stays_down(gone, sound()));
  EXPECT_TRUE(stays_down(gone, sound({header(1, 1)})));
  EXPECT_FALSE(stays_down(gone, sound({header(1, 1), header(1, 2)})));
}

TEST_F(RecordedLoss, OfLogsEndsOnlyWhenAllAreBack) {
  ASSERT_TRUE(stays_down(gone, gone));
  EXPECT_TRUE(stays_down(sound(), gone));
  EXPECT_FALSE(judge(disk, 2, {{0, sound()}, {2, holding({})}}));
  EXPECT_FALSE(stays_down(sound(), sound()));
}

TEST_F(RecordedLoss, IsNotEndedByLogsThatTheEpochCannotTellFromOthers) {
  for (pb::Member& member : *disk.mutable_epochs(0)->mutable_members()) member.clear_log();
  ASSERT_TRUE(stays_down(gone, gone));
  EXPECT_TRUE(stays_down(sound(), sound()));
}

TEST_F(RecordedLoss, OfAnUnreadRecordEndsWithThatRecord) {
  Testimony failing = sound();
  failing.damaged = true;
  failing.unread = 1;
  ASSERT_TRUE(stays_down(failing, gone));
  EXPECT_TRUE(stays_down(sound(), gone));
  EXPECT_FALSE(stays_down(sound({header(1, 1)}), gone));
}

TEST_F(RecordedLoss, OfReusedLogsIsForGood) {
  disk.set_term(meta::first_count(1));
  Testimony reused = sound({header(1, 1)});
  reused.unbroken = false;
  ASSERT_TRUE(stays_down(reused, reused));
  EXPECT_TRUE(stays_down(gone, gone));
  EXPECT_TRUE(stays_down(sound({header(1, 1)}), sound({header(1, 1)})));
}

TEST_F(RecordedLoss, RestsOnItsFactsUntilAnOlderHostRewritesItsWords) {
  Loss{.through = 2}.record_in(disk, "some writes are missing; so is snapshot 2027");
  EXPECT_TRUE(stays_down(sound({header(1, 1)}), sound()));
  EXPECT_FALSE(stays_down(sound({header(1, 1), header(1, 2)}), sound()));
  disk.set_loss("the logs lack some writes up to 3");
  EXPECT_TRUE(stays_down(sound({header(1, 1), header(1, 2)}), sound()));
}

TEST_F(RecordedLoss, IsUnderstoodInTheWordsOfEveryVersion) {
  for (const char* words :
       {"no node has acknowledged write 1 of 2", "no node can produce acknowledged write 2"}) {
    disk.set_loss(words);
    EXPECT_TRUE(stays_down(sound({header(1, 1)}), sound()));
    EXPECT_FALSE(stays_down(sound({header(1, 1), header(1, 2)}), sound()));
  }
}

}  // namespace
}  // namespace millpond::appender
