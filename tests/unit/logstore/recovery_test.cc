#include "protocol/pool/unreadable.h"
#include "rig.h"
#include "runtime/base/checksum.h"
#include "runtime/base/probe.h"

namespace millpond::logstore {
namespace {

using log::Verdict;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsSupersetOf;
using testing::ThrowsMessage;

constexpr DiskId kStuck = 3;

// Disks 1 and 2 write and destage, and kStuck writes a little and never destages.
class Workload {
 public:
  explicit Workload(Rig& rig) : rig_(rig) {}

  void step() {
    constexpr std::array<uint64_t, 8> kSizes{0, 512, 4096, 4096, 4096, 9216, 65536, 262144};
    sim::Random& random = rig_.world.random();
    for (uint64_t count = random() % 4; count > 0; --count) {
      const DiskId disk = random() % 40 == 0 ? kStuck : 1 + random() % 2;
      rig_.send(make_record({disk, ++last_[disk]}, kSizes[random() % (disk == kStuck ? 5 : 8)]));
    }
    const DiskId disk = 1 + random() % 2;
    if (last_[disk] > destaged_[disk] + 10) {
      pb::Disk record = rig_.put_disk(disk);
      record.set_destaged(destaged_[disk] = last_[disk] - 3);
      rig_.put(record);
      rig_.release(log::release_for(record));
    }
    rig_.world.run_for(Duration(random() % 700'000));
  }

  std::set<Name> owed(DiskId disk) {
    std::set<Name> names;
    for (const auto& [name, verdict] : rig_.verdicts) {
      if (name.disk == disk && verdict == Verdict::kDurable && name.seq > destaged_[disk]) {
        names.insert(name);
      }
    }
    return names;
  }

  Seq destaged(DiskId disk) { return destaged_[disk]; }

 private:
  Rig& rig_;
  std::map<DiskId, Seq> last_;
  std::map<DiskId, Seq> destaged_;
};

void expect_all_kept(Rig& rig, Workload& workload) {
  for (DiskId disk = 1; disk <= kStuck; ++disk) {
    const pb::SurveyReply reply = rig.survey(disk, 1, workload.destaged(disk));
    const std::set<Name> held = Rig::names_in(reply);
    ASSERT_FALSE(reply.damaged());
    ASSERT_THAT(held, IsSupersetOf(workload.owed(disk)));
    ASSERT_EQ(rig.fetch(disk, held), held);
  }
}

void start_with_disks(Rig& rig) {
  rig.start();
  for (DiskId disk = 1; disk <= kStuck; ++disk) rig.put_disk(disk);
}

TEST(RecoveryTest, APowerCutAtAnyMomentLosesNothingAndIsNotDamage) {
  probe_counts().clear();
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    Rig rig(seed % 2 == 0 ? 2 * kMiB : 4 * kMiB, seed);
    start_with_disks(rig);
    Workload workload(rig);
    for (int crash = 0; crash < 25; ++crash) {
      for (uint64_t steps = rig.world.random()() % 30; steps > 0; --steps) workload.step();
      if (crash % 5 == 0)
        rig.node.kill();
      else
        rig.node.cut_power();
      if (crash % 3 == 0) {
        rig.launch();
        rig.world.run_for(Duration(rig.world.random()() % 3'000'000));
        rig.node.cut_power();
      }
      rig.start();
      ASSERT_NO_FATAL_FAILURE(expect_all_kept(rig, workload));
    }
  }
  for (const char* path : {"log.torn_tail", "log.torn_batch_covered", "log.landed_out_of_order",
                           "log.summary_rewritten", "log.copied_forward"}) {
    EXPECT_GT(probe_counts()[path], 0) << path;
  }
}

TEST(RecoveryTest, FormattingSurvivesAPowerCutAtAnyMoment) {
  for (Duration cut = 0us; cut < 12ms; cut += 40us) {
    Rig rig(2 * kMiB, cut.count() + 1);
    rig.launch();
    rig.world.run_for(cut);
    rig.restart();
    for (Seq seq = 1; seq <= 3; ++seq) {
      ASSERT_EQ(rig.append({.seq = seq}, log::kMaxRecordBytes), Verdict::kDurable);
    }
  }
}

TEST(RecoveryTest, DamageToAnyBlockIsHarmlessOrAdmitted) {
  Rig rig(2 * kMiB);
  start_with_disks(rig);
  Workload workload(rig);
  for (int step = 0; step < 300; ++step) workload.step();
  rig.world.run_for(1s);
  // The last batch cannot be told from a torn one.
  ASSERT_EQ(rig.append({.disk = 9, .seq = 2}, 0), Verdict::kDurable);
  rig.node.cut_power();
  const sim::Drive::Image image = rig.drive().save();

  int admitted = 0;
  for (uint64_t block = 0; block < image.size / kBlockBytes; ++block) {
    SCOPED_TRACE(block);
    rig.drive().restore(image);
    for (const uint64_t offset : {30, 100, 4000, 4090}) {
      if (offset % 30 != 0 || block % 2 == 0) rig.drive().flip_bit(block * kBlockBytes + offset);
    }
    rig.start();
    for (DiskId disk = 1; disk <= kStuck; ++disk) {
      if (rig.fetch(disk, workload.owed(disk)) == workload.owed(disk)) continue;
      ASSERT_TRUE(rig.survey(disk).damaged());
      ++admitted;
    }
    rig.node.cut_power();
  }
  EXPECT_GT(admitted, 0);
}

TEST(RecoveryTest, AnyOneBlockThatCannotBeReadIsHarmlessOrAdmitted) {
  Rig rig(2 * kMiB);
  start_with_disks(rig);
  Workload workload(rig);
  for (int step = 0; step < 300; ++step) workload.step();
  rig.world.run_for(1s);
  // No later batch vouches for this one.
  ASSERT_EQ(rig.append({.disk = kStuck, .seq = 1000}), Verdict::kDurable);
  rig.node.cut_power();
  const sim::Drive::Image image = rig.drive().save();

  int admitted = 0;
  for (uint64_t at = 0; at < image.size; at += kBlockBytes) {
    SCOPED_TRACE(at);
    rig.drive().restore(image);
    rig.drive().bad_byte = at;
    rig.start();
    rig.drive().bad_byte = UINT64_MAX;
    for (DiskId disk = 1; disk <= kStuck; ++disk) {
      if (rig.fetch(disk, workload.owed(disk)) == workload.owed(disk)) continue;
      ASSERT_TRUE(rig.survey(disk).damaged());
      ++admitted;
    }
    rig.node.cut_power();
  }
  EXPECT_GT(admitted, 0);
}

class DamageTest : public testing::Test, protected Rig {
 protected:
  DamageTest() { start_with_disks(*this); }

  void append_through(Seq last, uint64_t bytes = kBlockBytes) {
    for (Seq seq = 1; seq <= last; ++seq) ASSERT_EQ(append({.seq = seq}, bytes), Verdict::kDurable);
  }
  void spoil_header_of(Name name) { drive().flip_bit(position_of(name) - kBlockBytes); }
  // Writes the whole log over, keeping nothing.
  void churn() {
    for (int i = 0; i < 100; ++i) {
      ASSERT_EQ(append({.disk = 8, .seq = ++churned_}, 64 * kKiB), Verdict::kDurable);
      release(8, churned_);
    }
  }

 private:
  Seq churned_ = 0;
};

TEST_F(DamageTest, ARecordThatIsMisreadOnceIsNotLost) {
  append_through(1);
  drive().misread_byte = position_of({});
  EXPECT_THAT(fetch(1, {{}}), ElementsAre(Name{}));
  EXPECT_EQ(drive().misread_byte, UINT64_MAX);
  EXPECT_FALSE(survey(1).damaged());
}

TEST_F(DamageTest, NorIsOneWhoseBatchIsMisreadAtAStart) {
  append_through(3);
  for (const Seq seq : {3, 2}) {
    for (const uint64_t before_data : {uint64_t{0}, kBlockBytes}) {
      node.cut_power();
      // Opening the log reads its first bytes for the superblock.
      launch();
      for (const uint64_t reads = drive().counts().reads; drive().counts().reads < reads + 8;) {
        world.run_for(10us);
      }
      drive().misread_byte = position_of({.seq = seq}) - before_data;
      world.run_for(1s);
      ASSERT_EQ(drive().misread_byte, UINT64_MAX);
      ASSERT_FALSE(report().damaged());
      ASSERT_EQ(report().used_bytes(), 3 * (kBlockBytes + sizeof(Listing)));
    }
  }
}

TEST_F(DamageTest, ABadLastBatchIsATornTail) {
  append_through(3);
  drive().flip_bit(position_of({.seq = 3}) + 1000);
  restart();
  EXPECT_FALSE(survey(1).damaged());
  EXPECT_THAT(names_in(survey(1)), ElementsAre(Name{.seq = 1}, Name{.seq = 2}));
}

TEST_F(DamageTest, ButNotOnceTheLogHasBeenQuiet) {
  for (const bool restarts_first : {false, true}) {
    const Name last{.disk = restarts_first ? 2U : 1U};
    ASSERT_EQ(append(last), Verdict::kDurable);
    if (restarts_first) restart();
    world.run_for(150ms);
    drive().flip_bit(position_of(last) + 1000);
    restart();
    EXPECT_TRUE(survey(last.disk).damaged());
  }
}

TEST_F(DamageTest, RotInTheLastBatchsHeaderOrTableLeavesItsEpochInDoubt) {
  append_through(3);
  const uint64_t batch = position_of({.seq = 3}) - kBlockBytes;
  node.cut_power();
  const sim::Drive::Image image = drive().save();
  for (uint64_t at = 0; at < sizeof(Header) + sizeof(Listing); at += 4) {
    node.cut_power();
    drive().restore(image);
    drive().flip_bit(batch + at);
    for (int boot = 0; boot < 2; ++boot) {
      restart();
      const pb::SurveyReply reply = survey(1);
      ASSERT_EQ(reply.torn_size(), 1) << at;
      EXPECT_GE(reply.torn(0).seq(), 3);
      world.run_for(200ms);
    }
  }
}

TEST_F(DamageTest, ABadSectorWhereNothingWasWrittenIsNoDamage) {
  append_through(3);
  drive().bad_byte = position_of({.seq = 3}) + 8 * kBlockBytes;
  restart();
  EXPECT_FALSE(survey(1).damaged());
  EXPECT_EQ(names_in(survey(1)).size(), 3);
}

TEST_F(DamageTest, AStartWaitsOnlyOnceForABadSector) {
  append_through(3);
  drive().bad_byte = Layout::kFirstChunkAt;
  const Duration began = world.now();
  restart();
  EXPECT_GE(world.now() - began, pool::kReadErrorsPass);
  EXPECT_LT(world.now() - began, 2 * pool::kReadErrorsPass);
}

TEST_F(DamageTest, BadDataBeforeAGoodBatchIsDamageToThatDiskAlone) {
  append_through(3);
  drive().flip_bit(position_of({.seq = 2}) + 1000);
  for (int boot = 0; boot < 2; ++boot) {
    restart();
    EXPECT_TRUE(survey(1).damaged());
    EXPECT_FALSE(survey(2).damaged());
    EXPECT_THAT(names_in(survey(1)), ElementsAre(Name{.seq = 1}, Name{.seq = 3}));
    churn();
  }
}

TEST_F(DamageTest, ALostBatchIsAdmittedUntilNoEpochCouldHaveUsedIt) {
  append_through(3);
  spoil_header_of({.seq = 2});
  restart();
  EXPECT_THAT(names_in(survey(1)), ElementsAre(Name{.seq = 1}, Name{.seq = 3}));
  release(1, 3);
  churn();
  world.run_for(1min);
  restart();
  EXPECT_TRUE(survey(1).damaged());
  EXPECT_TRUE(survey(2).damaged());
  EXPECT_FALSE(survey(4).damaged());

  for (DiskId disk = 1; disk <= kStuck; ++disk) put_disk(disk);
  world.run_for(30s);
  EXPECT_FALSE(survey(1).damaged());
  restart();
  EXPECT_FALSE(survey(1).damaged());
}

TEST_F(DamageTest, WithNoMetadataEveryDiskIsASuspect) {
  append_through(3);
  spoil_header_of({.seq = 2});
  store.available = false;
  restart();
  EXPECT_TRUE(survey(4).damaged());
}

TEST_F(DamageTest, ANewNodesLogIsNotTakenForAWipedOne) {
  restart();
  EXPECT_FALSE(survey(1).damaged());
}

// The metadata's answer may come while the log's first batch is on its way.
TEST(NewLog, IsNotTakenForAWipedOneHoweverLateTheMetadataAnswers) {
  for (Duration delay = 5ms; delay <= 200ms; delay += 5ms) {
    Rig rig;
    rig.drive().write_latency = {50ms, 50ms};
    rig.store.latency = {delay, delay};
    rig.start();
    rig.put_disk(1);
    rig.restart();
    EXPECT_FALSE(rig.survey(1).damaged()) << delay / 1ms << " ms";
  }
}

TEST_F(DamageTest, AWipedLogAdmitsWhatItMayHaveHeld) {
  append_through(3);
  node.kill();
  drive().wipe();
  start();
  EXPECT_TRUE(survey(1).damaged());
  EXPECT_FALSE(survey(4).damaged());
}

TEST_F(DamageTest, ANodeThatWasRemovedStillAdmitsIt) {
  append_through(3);
  spoil_header_of({.seq = 2});
  pb::CommitRequest removal;
  removal.add_erases((meta::nodes() / "node").text);
  store.commit_now(removal);
  restart();
  EXPECT_TRUE(survey(1).damaged());
}

TEST_F(DamageTest, ARestartReadsSummariesAndTheOpenChunkOnly) {
  append_through(30, 64 * kKiB);
  const uint64_t read_before = drive().counts().bytes_read;
  restart();
  EXPECT_LT(drive().counts().bytes_read - read_before, kMiB);
  EXPECT_EQ(names_in(survey(1)).size(), 30);
}

TEST_F(DamageTest, AGuestCannotPassItsDataForABatch) {
  // The guest knows the format and where its data will land, but not the secret.
  append_through(1);
  const uint64_t landing = position_of({}) + 2 * kBlockBytes;
  Window forgery({.secret = 1}, landing, Bytes::allocate(kBlockBytes));
  std::array listings{Listing::of(make_record({.disk = 2}, 0).header)};
  forgery.put_batch({.generation = 1, .prepared = 1}, listings, std::array{Bytes()});
  log::Record record = make_record({.seq = 2}, kBlockBytes);
  record.data = forgery.bytes();
  record.header.data_checksum = checksum(record.data);
  log::seal(record.header);
  ASSERT_EQ(append_record(record), Verdict::kDurable);
  ASSERT_TRUE(drive().peek(landing, kBlockBytes) == forgery.bytes());
  const sim::Drive::Image intact = drive().save();
  // Recovery looks for batches in a record's data only if the header before it is bad.
  drive().flip_bit(landing - kBlockBytes);
  restart();
  EXPECT_THAT(names_in(survey(2)), testing::IsEmpty());
  EXPECT_FALSE(survey(1).damaged());
  node.kill();
  drive().restore(intact);
  restart();
  EXPECT_THAT(names_in(survey(2)), testing::IsEmpty());
  EXPECT_FALSE(survey(1).damaged());
}

TEST(OpeningTest, RefusesWhatIsNotItsOwnLog) {
  Rig rig;
  rig.start();
  rig.node.kill();
  rig.options.node = Rig::kNode + 1;
  EXPECT_THAT([&] { rig.start(); }, ThrowsMessage<Error>(HasSubstr("is the log of node")));

  for (const uint64_t offset : {510UL, 4096UL, 65600UL, 4 * kMiB - 1}) {
    rig.drive().restore({.size = 4 * kMiB});
    rig.drive().flip_bit(offset);
    const uint64_t writes = rig.drive().counts().writes;
    EXPECT_THAT([&] { rig.start(); }, ThrowsMessage<Error>(HasSubstr("something other")));
    EXPECT_EQ(rig.drive().counts().writes, writes);
  }
  rig.drive().restore({.size = kMiB});
  EXPECT_THAT([&] { rig.start(); }, ThrowsMessage<Error>(HasSubstr("too small")));
}

TEST(OpeningTest, AFullFileSystemShrinksTheLogUntilThereIsRoom) {
  Rig rig(64 * kMiB);
  rig.start();
  rig.world.run_for(30ms);
  rig.drive().full = true;
  rig.world.run_for(1s);
  EXPECT_LT(rig.report().capacity_bytes(), 32 * kMiB);
  EXPECT_EQ(rig.append({}), Verdict::kDurable);
  rig.drive().full = false;
  rig.world.run_for(10s);
  EXPECT_GT(rig.report().capacity_bytes(), 63 * kMiB);
}

}  // namespace
}  // namespace millpond::logstore
