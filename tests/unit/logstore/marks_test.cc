#include "rig.h"

namespace millpond::logstore {
namespace {

using log::Verdict;

constexpr DiskId kOther = 8;

class MarksTest : public testing::Test, protected Rig {
 protected:
  MarksTest() {
    start();
    put_disk(1);
    put_disk(kOther);
    world.run_for(1s);
  }

  static Seq only(const google::protobuf::RepeatedPtrField<pb::RecordName>& lasts) {
    EXPECT_LE(lasts.size(), 1);
    return lasts.empty() ? 0 : lasts[0].seq();
  }
  Seq mark_of(DiskId disk) { return only(survey(disk).acknowledged()); }
  uint64_t bytes_written_by(const std::function<void()>& work) {
    world.run_for(1s);
    const uint64_t before = report().device_written_bytes();
    work();
    world.run_for(1s);
    return report().device_written_bytes() - before;
  }
  void churn(int records) {
    for (int i = 0; i < records; ++i) {
      ASSERT_EQ(append({.disk = kOther, .seq = ++churned_}, 64 * kKiB), Verdict::kDurable);
      release(kOther, churned_);
    }
  }

 private:
  Seq churned_ = 0;
};

TEST_F(MarksTest, AMarkIsDurableWithinATenthOfASecond) {
  state_marks({{.seq = 5}});
  state_marks({{.seq = 4}});
  world.run_for(100ms);
  restart();
  EXPECT_EQ(mark_of(1), 5U);
  EXPECT_EQ(survey(1).headers(), "");
}

TEST_F(MarksTest, OneThatIsStatedAgainWritesNothing) {
  EXPECT_EQ(bytes_written_by([&] { state_marks({{.seq = 5}}); }), kBlockBytes);
  EXPECT_EQ(bytes_written_by([&] { state_marks({{.seq = 5}}); }), 0U);
}

TEST_F(MarksTest, NorDoesOneThatTheRecordsShow) {
  for (const Seq seq : {1, 2, 4}) {
    log::Record record = make_record({.seq = seq}, kBlockBytes);
    record.header.mark = 0;
    log::seal(record.header);
    ASSERT_EQ(append_record(record), Verdict::kDurable);
  }
  EXPECT_EQ(bytes_written_by([&] { state_marks({{.seq = 2}}); }), 0U);
  EXPECT_EQ(bytes_written_by([&] { state_marks({{.seq = 4}}); }), kBlockBytes);
}

TEST_F(MarksTest, ABusyLogPutsMarksInThePaddingOfItsBatches) {
  const uint64_t without = bytes_written_by([&] { append({.disk = kOther}); });
  const uint64_t with = bytes_written_by([&] {
    state_marks({{.seq = 5}});
    append({.disk = kOther, .seq = 2});
  });
  EXPECT_EQ(with, without);
  restart();
  EXPECT_EQ(mark_of(1), 5U);
}

TEST_F(MarksTest, AMarkOutlastsItsChunkWheneverThePowerFails) {
  state_marks({{.seq = 5}});
  for (int records = 1; records < 24; ++records) {
    churn(records);
    restart();
    ASSERT_EQ(mark_of(1), 5U) << records;
  }
}

TEST_F(MarksTest, ThoseOfAWholeSiteNeitherFillASmallLogNorKeepItWriting) {
  std::vector<Name> marks;
  for (DiskId disk = 100; disk < 12'100; ++disk) marks.push_back({.disk = disk, .seq = 7});
  state_marks(marks);
  churn(100);
  EXPECT_EQ(mark_of(12'099), 7U);
  EXPECT_EQ(bytes_written_by([] {}), 0U);
}

TEST_F(MarksTest, AMarkGoesWithItsRecords) {
  state_marks({{.seq = 5}});
  release(1, 4);
  EXPECT_EQ(mark_of(1), 5U);
  release(1, 5);
  EXPECT_EQ(mark_of(1), 0U);
}

TEST_F(MarksTest, EvenIfTheirReleaseIsLost) {
  state_marks({{.seq = 5}, {.disk = kOther, .seq = 5}});
  pb::Disk disk = put_disk(1);
  disk.set_destaged(5);
  put(disk);
  world.run_for(61s);
  EXPECT_EQ(mark_of(1), 0U);
  EXPECT_EQ(mark_of(kOther), 5U);
}

TEST_F(MarksTest, ATornBatchIsRememberedAfterItIsWrittenOver) {
  for (const Seq seq : {1, 2}) ASSERT_EQ(append({.seq = seq}), Verdict::kDurable);
  drive().flip_bit(position_of({.seq = 2}) + 1000);
  for (int starts = 0; starts < 3; ++starts) {
    restart();
    EXPECT_EQ(only(survey(1).torn()), 2U);
    EXPECT_EQ(mark_of(1), 0U);
    churn(10);
  }
}

}  // namespace
}  // namespace millpond::logstore
