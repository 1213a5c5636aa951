#include "node/log/fences.h"
#include "rig.h"
#include "unit/probe_count.h"

namespace millpond::logstore {
namespace {

using log::epoch_id;
using log::Verdict;
using testing::ElementsAre;
using testing::IsEmpty;

class ServiceTest : public testing::Test, protected Rig {
 protected:
  ServiceTest() : Rig(64 * kMiB) {
    start();
    world.run_for(2s);
  }

  template <class Action>
  Duration time_of(Action action) {
    const Duration start = world.now();
    action();
    return world.now() - start;
  }
};

TEST_F(ServiceTest, GivesBackEveryKindOfRecord) {
  std::set<Name> names;
  for (const uint64_t bytes : {kSectorBytes, kBlockBytes, 0UL, 4608UL, log::kMaxRecordBytes}) {
    const Name name{.seq = names.size() + 1};
    ASSERT_EQ(append(name, bytes), Verdict::kDurable);
    names.insert(name);
  }
  EXPECT_EQ(fetch(1, names), names);
  EXPECT_EQ(names_in(survey(1)), names);
  EXPECT_THAT(names_in(survey(1, 1, 4)), ElementsAre(Name{.seq = 5}));
  EXPECT_THAT(fetch(1, {{.seq = 6}}), IsEmpty());
  EXPECT_THAT(names_in(survey(2)), IsEmpty());
}

TEST_F(ServiceTest, AppendsThatArriveDuringAWriteShareTheNextOneAndItsMessage) {
  drive().write_latency = {5ms, 5ms};
  const uint64_t writes = drive().counts().writes;
  send(make_record({.disk = 1}, kBlockBytes));
  world.run_for(2ms);
  for (DiskId disk = 2; disk <= 30; ++disk) send(make_record({.disk = disk}, kBlockBytes));
  world.run_for(20ms);
  EXPECT_EQ(verdicts.size(), 30);
  EXPECT_EQ(drive().counts().writes - writes, 2);
  EXPECT_EQ(ack_messages, 2);
}

TEST_F(ServiceTest, ABatchStartsBehindASlowOneButIsNotAnsweredBeforeIt) {
  world.run_for(5s);
  drive().write_latency = {50ms, 50ms};
  send(make_record({.disk = 1}, kBlockBytes));
  world.run_for(5ms);
  drive().write_latency = {1ms, 1ms};
  const uint64_t writes = drive().counts().writes;
  send(make_record({.disk = 2}, kBlockBytes));
  world.run_for(20ms);
  EXPECT_EQ(drive().counts().writes - writes, 1);
  EXPECT_TRUE(verdicts.empty());
  world.run_for(30ms);
  EXPECT_EQ(verdicts.size(), 2);
}

TEST_F(ServiceTest, SmallAppendsPassABulkWriter) {
  drive().write_latency = {5ms, 5ms};
  for (Seq seq = 1; seq <= 100; ++seq) send(make_record({.seq = seq}, 64 * kKiB));
  world.run_until([&] { return !verdicts.empty(); });
  ASSERT_EQ(append({.disk = 2}), Verdict::kDurable);
  EXPECT_LT(verdicts.size(), 30);
}

TEST_F(ServiceTest, RefusesWhatPilesUpBehindAStalledDeviceAndThenGoesOn) {
  const ProbeCount refused("log.queue_full");
  constexpr Seq kRecords = 1100;
  const sim::Latency usual = std::exchange(drive().write_latency, {1min, 1min});
  for (Seq seq = 1; seq <= kRecords && refused() == 0; ++seq) {
    send(make_record({.seq = seq}, log::kMaxRecordBytes));
    world.run_for(2ms);
  }
  world.run_for(1s);
  ASSERT_GT(refused(), 0);
  EXPECT_THAT(verdicts, testing::Each(testing::Pair(testing::_, Verdict::kFull)));
  drive().write_latency = usual;
  world.run_for(2min);
  EXPECT_EQ(verdicts.size(), verdicts.rbegin()->first.seq);
  release(1, kRecords);
  EXPECT_EQ(append({.disk = 2}), Verdict::kDurable);
}

TEST(NewLog, AppendsThatOutrunItsPreparationWaitForItOrForItsFailure) {
  for (const bool fills : {false, true}) {
    const ProbeCount waited("log.waited_for_preparation");
    Rig rig(64 * kMiB);
    rig.drive().write_latency = {100ms, 100ms};
    rig.start();
    constexpr Seq kRecords = 20;
    for (Seq seq = 1; seq <= kRecords; ++seq) {
      rig.send(make_record({.seq = seq}, log::kMaxRecordBytes));
    }
    rig.world.run_until([&] { return waited() > 0; }, 1min);
    rig.drive().full = fills;
    rig.world.run_for(1min);
    ASSERT_EQ(rig.verdicts.size(), kRecords);
    EXPECT_EQ(rig.verdicts.rbegin()->second, fills ? Verdict::kFull : Verdict::kDurable);
  }
}

TEST_F(ServiceTest, ADuplicateIsAcknowledgedAndCountsOnce) {
  send(make_record({}, kBlockBytes));
  ASSERT_EQ(append({}), Verdict::kDurable);
  world.run_for(10ms);
  const uint64_t writes = drive().counts().writes;
  EXPECT_EQ(append({}), Verdict::kDurable);
  EXPECT_EQ(drive().counts().writes, writes);
  EXPECT_EQ(report().used_bytes(), sizeof(Listing) + kBlockBytes);
  EXPECT_THAT(names_in(survey(1)), ElementsAre(Name{}));
}

TEST_F(ServiceTest, RefusesAnEpochOfAnotherBoot) {
  options.boot = std::string(log::kBootIdBytes, 'x');
  EXPECT_EQ(append({}), Verdict::kWrongBoot);
  EXPECT_THAT(names_in(survey(1)), IsEmpty());
}

TEST_F(ServiceTest, ASurveyFencesEarlierTermsOfThatDiskOnly) {
  ASSERT_EQ(append({}), Verdict::kDurable);
  survey(1, 3);
  survey(1, 2);
  EXPECT_EQ(append({}), Verdict::kFenced);
  EXPECT_EQ(append({.seq = 2, .epoch = epoch_id(2, 1)}), Verdict::kFenced);
  EXPECT_EQ(append({.seq = 2, .epoch = epoch_id(3, 1)}), Verdict::kDurable);
  EXPECT_EQ(append({.disk = 2}), Verdict::kDurable);
  EXPECT_EQ(renew(1, 2).fenced_size(), 1);
  EXPECT_EQ(renew(1, 3).fenced_size(), 0);
}

TEST_F(ServiceTest, ARunCarriesNoRecordPastAFence) {
  survey(2, 2);
  log::Record run = make_record({.disk = 1}, kBlockBytes);
  for (const Name name : {Name{.disk = 2}, Name{.disk = 1, .seq = 2}}) {
    const log::Record next = make_record(name, kBlockBytes);
    run.data = flatten({run.data, Bytes::copy(bytes_of(next.header)), next.data});
  }
  send(run);
  world.run_for(1s);
  EXPECT_EQ(verdicts, (std::map<Name, Verdict>{{{.disk = 1}, Verdict::kDurable},
                                               {{.disk = 1, .seq = 2}, Verdict::kDurable},
                                               {{.disk = 2}, Verdict::kFenced}}));
}

TEST_F(ServiceTest, ASurveyWaitsForAcceptedAppends) {
  drive().write_latency = {50ms, 50ms};
  send(make_record({.seq = 1}, kBlockBytes));
  world.run_for(5ms);
  send(make_record({.seq = 2}, log::kMaxRecordBytes));
  EXPECT_THAT(names_in(survey(1, 2)), ElementsAre(Name{.seq = 1}, Name{.seq = 2}));
}

TEST_F(ServiceTest, ASurveyWaitsForTheLeasesThatItFences) {
  renew(1, 1);
  renew(1, 2);
  EXPECT_LT(time_of([&] { survey(2, 2); }), 20ms);
  EXPECT_GT(time_of([&] { survey(1, 2); }), log::kLease - 50ms);
  renew(1, 2);
  EXPECT_LT(time_of([&] { survey(1, 2); }), 20ms);
  EXPECT_GT(time_of([&] { survey(1, 3); }), log::kLease - 50ms);
}

TEST_F(ServiceTest, ASurveyWaitsForNoLeaseOfAHostThatConfirmsItsReads) {
  renew(1, 1, 1, /*confirms_reads=*/true);
  EXPECT_LT(time_of([&] { survey(1, 2); }), 20ms);
  EXPECT_EQ(renew(1, 1, 1, /*confirms_reads=*/true).fenced_size(), 1);

  renew(2, 1);
  renew(2, 2, 2, /*confirms_reads=*/true);
  EXPECT_GT(time_of([&] { survey(2, 3); }), log::kLease - 50ms) << "an earlier owner's counts";
}

// A recovery of the metadata fences those of which it finds no record.
TEST(Fences, ListTheDisksOfAHostThatConfirmsItsReadsToo) {
  const Time now = Time() + 1h;
  Fences fences{Time()};
  fences.grant(1, 1, now, /*confirms_reads=*/true);
  fences.forget_expired(now + log::kLease / 2);
  EXPECT_THAT(fences.leased(), ElementsAre(1));
  fences.forget_expired(now + 2 * log::kLease);
  EXPECT_TRUE(fences.leased().empty());
}

TEST_F(ServiceTest, ASurveyWaitsOneLeaseAfterAStart) {
  EXPECT_GE(time_of([&] {
              restart();
              survey(1, 2);
            }),
            log::kLease);
}

TEST_F(ServiceTest, ReportsWhenEachSessionRenewed) {
  renew(1, 1, 5);
  world.run_for(3s);
  renew(2, 1, 6);
  const pb::LogReport reported = report();
  ASSERT_EQ(reported.renewals_size(), 2);
  EXPECT_EQ(reported.renewals(0).session(), 5);
  EXPECT_NEAR(reported.renewals(0).age_ms(), 3000, 50);
  EXPECT_LT(reported.renewals(1).age_ms(), 50);
}

TEST_F(ServiceTest, AFailedWriteIsFinal) {
  ASSERT_EQ(append({.seq = 1}), Verdict::kDurable);
  drive().write_error_rate = 1;
  EXPECT_EQ(append({.seq = 2}), Verdict::kFailed);
  drive().write_error_rate = 0;
  const uint64_t writes = drive().counts().writes;
  EXPECT_EQ(append({.seq = 3}), Verdict::kFailed);
  world.run_for(2s);
  EXPECT_EQ(drive().counts().writes, writes);
  EXPECT_FALSE(renew(1, 1).accepting());
  EXPECT_THAT(report().failure(), testing::Not(IsEmpty()));
  EXPECT_THAT(wanted, testing::Contains(1));
  EXPECT_THAT(fetch(1, names_in(survey(1))), ElementsAre(Name{.seq = 1}));
}

TEST_F(ServiceTest, ARottenRecordIsWithheldAndNeverLooksAbsent) {
  for (Seq seq = 1; seq <= 3; ++seq) append({.seq = seq});
  drive().flip_bit(position_of({.seq = 2}) + 100);
  const std::set<Name> intact{{.seq = 1}, {.seq = 3}};
  EXPECT_EQ(fetch(1, names_in(survey(1))), intact);
  EXPECT_EQ(names_in(survey(1)), intact);
  EXPECT_TRUE(survey(1).damaged());
  EXPECT_FALSE(survey(2).damaged());
  world.run_for(1s);
  EXPECT_THAT(wanted, testing::Contains(1));
  release(1, 2);
  EXPECT_FALSE(survey(1).damaged());
}

TEST_F(ServiceTest, AReadErrorDoesNotCostTheRecord) {
  append({});
  drive().read_error_rate = 1;
  EXPECT_THROW(fetch(1, {Name{}}), Error);
  drive().read_error_rate = 0;
  EXPECT_THAT(fetch(1, {Name{}}), ElementsAre(Name{}));
}

}  // namespace
}  // namespace millpond::logstore
