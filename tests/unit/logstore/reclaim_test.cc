#include <numeric>

#include "protocol/meta/lineage.h"
#include "rig.h"
#include "runtime/base/probe.h"

namespace millpond::logstore {
namespace {

using log::epoch_id;
using log::Verdict;
using testing::ElementsAre;
using testing::IsEmpty;

class ReclaimTest : public testing::Test, protected Rig {
 protected:
  explicit ReclaimTest(uint64_t log_bytes = 16 * kMiB) : Rig(log_bytes) { start(); }

  // Appends to `disk` until it is refused, and returns the last number that was stored.
  Seq fill(DiskId disk) {
    Seq seq = 0;
    while (append({disk, seq + 1}, 100 * kKiB) == Verdict::kDurable) ++seq;
    EXPECT_EQ(verdicts.at({disk, seq + 1}), Verdict::kFull);
    return seq;
  }
};

TEST_F(ReclaimTest, AReleaseKeepsExactlyWhatMayStillCount) {
  const log::EpochId abandoned_term = epoch_id(1, 1);
  const log::EpochId ended = epoch_id(2, 1);
  const log::EpochId abandoned = epoch_id(3, 1);
  const log::EpochId open = epoch_id(3, 2);
  const log::EpochId uncommitted = epoch_id(3, 3);
  const log::EpochId later_term = epoch_id(4, 1);
  for (const auto epoch : {abandoned_term, ended, abandoned, open, uncommitted, later_term}) {
    for (Seq seq = 1; seq <= 3; ++seq) append({1, seq, epoch});
  }
  pb::Release notice;
  notice.set_disk(1);
  notice.set_term(3);
  notice.set_destaged(1);
  notice.add_epochs()->set_id(ended);
  notice.mutable_epochs(0)->set_end(2);
  notice.add_epochs()->set_id(open);
  release(notice);
  EXPECT_EQ(names_in(survey(1)), (std::set<Name>{{1, 2, ended},
                                                 {1, 2, open},
                                                 {1, 3, open},
                                                 {1, 2, uncommitted},
                                                 {1, 3, uncommitted},
                                                 {1, 1, later_term},
                                                 {1, 2, later_term},
                                                 {1, 3, later_term}}));
}

// A disk's first record follows its mark, and its third does not.
TEST_F(ReclaimTest, AFullLogKeepsRoomForFrontRecordsAndThenForTakeovers) {
  const Seq last = fill(1);
  EXPECT_GT(report().used_bytes(), report().capacity_bytes() * 4 / 5);
  EXPECT_EQ(append({.disk = 2, .seq = 3}, 100 * kKiB), Verdict::kFull);
  DiskId disk = 2;
  while (append({.disk = disk}, log::kMaxRecordBytes) == Verdict::kDurable) ++disk;
  EXPECT_GT(disk, 2);
  for (Seq seq = 1; (seq - 1) * log::kMaxRecordBytes < renew(1, 1).window(); ++seq) {
    EXPECT_EQ(append_record(make_record({99, seq}, log::kMaxRecordBytes, true)), Verdict::kDurable);
  }
  release(1, last);
  EXPECT_EQ(append({.disk = 2, .seq = 3}), Verdict::kDurable);
}

TEST_F(ReclaimTest, TheRoomForFrontRecordsCanBeUsedAgainAndAgain) {
  fill(1);
  for (DiskId disk = 2; disk < 50; ++disk) {
    ASSERT_EQ(append({.disk = disk}, log::kMaxRecordBytes), Verdict::kDurable) << disk;
    release(disk, 1);
  }
}

TEST_F(ReclaimTest, AStuckDiskCannotPinTheLog) {
  probe_counts().clear();
  std::set<Name> stuck;
  for (Seq seq = 1; seq <= 400; ++seq) {
    ASSERT_EQ(append({.disk = 1, .seq = seq}), Verdict::kDurable);
    stuck.insert({.disk = 1, .seq = seq});
    ASSERT_EQ(append({.disk = 2, .seq = seq}, 200 * kKiB), Verdict::kDurable);
    release(2, seq);
  }
  EXPECT_GT(probe_counts()["log.copied_forward"], 0);
  EXPECT_LT(probe_counts()["log.copied_forward"], 2 * stuck.size());
  restart();
  EXPECT_EQ(fetch(1, stuck), stuck);
}

struct LargerLogTest : ReclaimTest {
  LargerLogTest() : ReclaimTest(64 * kMiB) {}
};

TEST_F(LargerLogTest, OwnersAreAskedEvenlyAndForLargeBatches) {
  world.run_for(2s);
  constexpr DiskId kDisks = 400;
  constexpr size_t kRounds = 160;  // four times round the log
  std::vector<size_t> asked(kRounds / 10);
  std::map<DiskId, Seq> last;
  for (size_t round = 0; round < kRounds; ++round) {
    for (DiskId i = 0; i < kDisks; ++i) {
      const DiskId disk = 1 + world.random().below(kDisks);
      send(make_record({disk, ++last[disk]}, kBlockBytes));
    }
    world.run_for(50ms);
    asked[round / 10] += wanted.size();
    for (const DiskId disk : std::exchange(wanted, {})) release(disk, last[disk]);
  }
  EXPECT_THAT(verdicts, testing::Each(testing::Pair(testing::_, Verdict::kDurable)));
  // The first to be asked all began together, and have less to give.
  EXPECT_THAT(asked[1], testing::AllOf(testing::Ge(200), testing::Le(300)));
  // Then a record reaches 44% of the log, or 18 rounds, and a disk's next comes a round later. So
  // 210 disks destage in ten rounds.
  const auto steady = std::span(asked).subspan(2);
  EXPECT_THAT(steady, testing::Each(testing::AllOf(testing::Ge(180), testing::Le(240))))
      << testing::PrintToString(asked);
  EXPECT_GE(std::reduce(steady.begin(), steady.end()), 200 * steady.size());
}

TEST_F(LargerLogTest, DisksThatBeginTogetherDestageNoFasterThanTheyWrite) {
  world.run_for(2s);
  constexpr DiskId kDisks = 400;
  std::map<DiskId, Seq> destaged;
  std::vector<Seq> released(12);  // records, in each ten rounds
  for (Seq round = 1; round <= 10 * released.size(); ++round) {
    for (DiskId disk = 1; disk <= kDisks; ++disk) send(make_record({disk, round}, kBlockBytes));
    world.run_for(50ms);
    for (const DiskId disk : std::exchange(wanted, {})) {
      released[(round - 1) / 10] += round - std::exchange(destaged[disk], round);
      release(disk, round);
    }
  }
  EXPECT_THAT(std::span(released).subspan(1),
              testing::Each(testing::AllOf(testing::Ge(9 * kDisks), testing::Le(11 * kDisks))))
      << testing::PrintToString(released);
}

TEST_F(ReclaimTest, AnOwnerIsAskedAgain) {
  fill(1);
  wanted.clear();
  world.run_for(5s);
  EXPECT_THAT(wanted.size(), testing::AllOf(testing::Ge(3), testing::Le(6)));
}

TEST_F(ReclaimTest, RecordsThatNobodyReleasesAreFoundInTheMetadata) {
  put(meta::cluster_key().text, pb::Cluster());
  pb::Disk destaged = put_disk(1);
  destaged.set_destaged(1);
  put(destaged);
  pb::Disk taken_over = put_disk(2);
  taken_over.set_term(3);
  put(taken_over);
  for (const Name name : {Name{1, 1}, Name{1, 2}, Name{2, 1}, Name{2, 1, epoch_id(2, 1)},
                          Name{2, 1, epoch_id(3, 1)}, Name{.disk = 3}}) {
    append(name);
  }
  world.run_for(10s);
  EXPECT_THAT(names_in(survey(1)), ElementsAre(Name{1, 2}));
  EXPECT_THAT(names_in(survey(2)), ElementsAre(Name{2, 1}, Name{2, 1, epoch_id(3, 1)}));
  EXPECT_THAT(names_in(survey(3)), IsEmpty());
}

TEST_F(ReclaimTest, ASkippedLogReportsItsLaterRecordsBeforeItHeedsARelease) {
  put(meta::cluster_key().text, pb::Cluster());
  pb::Disk disk = put_disk(1);
  append({1, 1});
  append({1, 2});
  pb::SkippedLog& skipped = *disk.add_skipped_logs();
  skipped.set_node(kNode);
  skipped.set_epoch(epoch_id(1, 1));
  skipped.set_last(1);
  disk.set_term(2);
  disk.clear_epochs();
  put(disk);
  release(log::release_for(disk));
  world.run_for(10s);
  EXPECT_EQ(store.records(meta::disks()).at(0).doubtful_term(), 2);
  EXPECT_THAT(names_in(survey(1)), IsEmpty());
}

TEST_F(ReclaimTest, AStoreThatWentBackInTimeDeletesNoDisk) {
  pb::Cluster cluster;
  cluster.set_deletion_stopped(true);
  put(meta::cluster_key().text, cluster);
  append({});
  world.run_for(1min);
  EXPECT_THAT(names_in(survey(1)), ElementsAre(Name{}));
}

TEST_F(ReclaimTest, AStoreThatWentBackUnaskedSupersedesNothingUntilItIsAccepted) {
  pb::Cluster cluster;
  cluster.set_deletion_stopped(true);
  put(meta::cluster_key().text, cluster);
  pb::Lineage lineage;
  lineage.set_unasked(true);
  put(meta::lineage_key().text, lineage);
  pb::Disk leapt = put_disk(1);
  leapt.clear_epochs();
  leapt.set_term(meta::first_count(11));
  put(leapt);
  append({});
  world.run_for(1min);
  EXPECT_THAT(names_in(survey(1)), ElementsAre(Name{}));

  put(meta::cluster_key().text, pb::Cluster());
  world.run_for(1min);
  EXPECT_THAT(names_in(survey(1)), IsEmpty());
}

// Any store whose deletion is stopped spares the sound records from before its leap.
TEST_F(ReclaimTest, NorDoesItMakeALogForgetThatARecordIsLost) {
  pb::Disk disk = put_disk(1);
  append({});
  world.run_for(1s);
  drive().flip_bit(position_of({}) + 1000);
  restart();
  ASSERT_TRUE(survey(1).damaged());

  pb::Cluster cluster;
  cluster.set_deletion_stopped(true);
  put(meta::cluster_key().text, cluster);
  pb::Lineage lineage;
  lineage.set_unasked(true);
  put(meta::lineage_key().text, lineage);
  disk.clear_epochs();
  disk.set_term(meta::first_count(11));
  put(disk);
  world.run_for(1min);
  EXPECT_TRUE(survey(1).damaged());
}

TEST_F(ReclaimTest, AStaleReadDeletesNoDisk) {
  put(meta::cluster_key().text, pb::Cluster());
  store.stale_at = store.revision();
  put_disk(1);
  append({});
  world.run_for(1min);
  EXPECT_THAT(names_in(survey(1)), ElementsAre(Name{}));
}

TEST_F(ReclaimTest, ARestartedLogIsEmptyBeforeItServes) {
  pb::Disk disk = put_disk(1);
  disk.set_destaged(fill(1));
  node.kill();
  put(disk);
  start();
  EXPECT_EQ(report().used_bytes(), 0);
}

}  // namespace
}  // namespace millpond::logstore
