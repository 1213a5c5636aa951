// Records of pieces in a node's log.
#include "rig.h"
#include "sim/world/erased_drive.h"

namespace millpond::logstore {
namespace {

TEST(Pieces, ComeBackPaddedAfterARestartAtEverySize) {
  Rig rig;
  rig.start();
  const std::vector<log::Record> records{
      make_pieces({.seq = 1}, kSectorBytes, 44), make_pieces({.seq = 2}, kBlockBytes, 1024),
      make_pieces({.seq = 3}, log::kMaxRecordBytes, 65 * log::kMostPieceBytes),
      make_pieces({.seq = 4}, kBlockBytes, 4184)};
  for (const log::Record& record : records) {
    ASSERT_EQ(rig.append_record(record), log::Verdict::kDurable);
  }
  rig.restart();
  const auto surveyed = load_all<log::RecordHeader>(bytes_in(rig.survey(1).headers()));
  ASSERT_EQ(surveyed.size(), records.size());
  for (const auto& [sent, data] : records) {
    const log::Record back = rig.fetch_one({.seq = sent.seq});
    EXPECT_EQ(back.header.kind, log::Kind::kPieces);
    EXPECT_EQ(back.header.length, sent.length);
    EXPECT_EQ(back.header.data_checksum, sent.data_checksum);
    EXPECT_EQ(back.header.header_checksum, surveyed[sent.seq - 1].header_checksum);
    EXPECT_EQ(back.data, flatten({data, Bytes::zeros(-data.size() % kSectorBytes)}));
  }
}

TEST(Pieces, OlderProgramsAreKeptOutFromTheFirst) {
  Rig rig;
  const auto version = [&] { return load<uint32_t>(rig.drive().peek(16, 4)); };
  rig.start();
  rig.append({.seq = 1});
  EXPECT_EQ(version(), 3);
  rig.append_record(make_pieces({.seq = 2}, kBlockBytes, 100));
  rig.restart();
  EXPECT_EQ(version(), 4);
}

TEST(Wiping, LeavesNoPlainRecordButThoseThatStillCount) {
  Rig rig;
  const auto shows = [&](Name name) {
    const Bytes all = rig.drive().peek(0, rig.options.size_if_new);
    return all.text().contains(make_record(name, kSectorBytes).data.text());
  };
  rig.start();
  EXPECT_FALSE(rig.report().unwiped());
  for (Seq seq = 1; seq <= 20; ++seq) rig.append({.seq = seq}, 64 * kKiB);
  rig.append({.disk = 2});
  rig.put_disk(2);
  rig.restart();
  rig.release(1, 20);
  rig.start_wiping();
  rig.world.run_for(3s);
  EXPECT_FALSE(shows({.seq = 1}) || shows({.seq = 12}));
  EXPECT_TRUE(rig.report().unwiped());
  EXPECT_EQ(rig.fetch(2, {{.disk = 2}}).size(), 1);

  rig.release(2, 1);
  rig.world.run_for(3s);
  EXPECT_FALSE(rig.report().unwiped() || shows({.disk = 2}));
  for (Seq seq = 1; seq <= 20; ++seq) EXPECT_FALSE(shows({.seq = seq}));
  rig.restart();
  rig.start_wiping();
  rig.world.run_for(100ms);
  EXPECT_FALSE(rig.report().unwiped() || rig.report().damaged());
}

TEST(Wiping, DoesNotWaitForAQuietDisksPackedRecord) {
  Rig rig;
  rig.start();
  rig.append({.seq = 1});
  const log::Record quiet = make_pieces({.disk = 2}, kBlockBytes, 100);
  rig.append_record(quiet);
  rig.put_disk(2);
  rig.release(1, 1);
  rig.start_wiping();
  rig.world.run_for(3s);
  EXPECT_FALSE(rig.report().unwiped());
  const Bytes all = rig.drive().peek(0, rig.options.size_if_new);
  EXPECT_FALSE(all.text().contains(make_record({.seq = 1}, kSectorBytes).data.text()));
  rig.restart();
  EXPECT_EQ(rig.fetch_one({.disk = 2}).data.slice(0, quiet.data.size()), quiet.data);
}

TEST(Wiping, EndsUnderATrickleOfWrites) {
  Rig rig(16 * kMiB);
  rig.start();
  for (Seq seq = 1; seq <= 160; ++seq) rig.append({.seq = seq}, 64 * kKiB);
  rig.release(1, 160);
  rig.put_disk(2);
  rig.start_wiping();
  for (Seq seq = 1; seq <= 200; ++seq) {
    ASSERT_EQ(rig.append_record(make_pieces({2, seq}, kBlockBytes, 100)), log::Verdict::kDurable);
    rig.world.run_for(100ms);
  }
  EXPECT_FALSE(rig.report().unwiped());
  const Bytes all = rig.drive().peek(0, rig.options.size_if_new);
  for (Seq seq = 1; seq <= 160; seq += 3) {
    ASSERT_FALSE(all.text().contains(make_record({.seq = seq}, kSectorBytes).data.text()));
  }
}

TEST(Wiping, LeavesNothingOfWhatADriveHeldBeforeItWasFormatted) {
  // Its last chunk ends 300 KiB before it does.
  Rig rig(4 * kMiB + 60 * kKiB);
  rig.drive().restore(sim::erased_at_both_ends(rig.options.size_if_new, 'S'));
  rig.drive().write_latency = {50ms, 50ms};
  rig.start();
  rig.start_wiping();
  rig.world.run_until([&] { return !rig.report().unwiped(); });
  EXPECT_FALSE(rig.drive().peek(0, rig.options.size_if_new).text().contains("SSSSSSSS"));
}

TEST(Pieces, OweThePoolTheirOwnSizeAndAWholeBlockForEachPartOfOne) {
  Rig rig;
  rig.start();
  rig.append_record(make_pieces({}, 64 * kKiB, 8 * kKiB));
  const uint64_t debt = rig.report().debt_bytes() - admission::kPoolBytesPerDestage;
  EXPECT_GE(debt, 8 * kKiB + 2 * pool::kMostStoredBytes);
  EXPECT_LE(debt, 20 * kKiB);
}

}  // namespace
}  // namespace millpond::logstore
