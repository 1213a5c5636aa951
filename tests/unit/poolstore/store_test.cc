#include "node/pool/store.h"

#include <gmock/gmock.h>

#include "sim/world/erased_drive.h"
#include "sim/world/world.h"
#include "unit/pool/contents.h"

namespace millpond::poolstore {
namespace {

Name name_of(uint32_t number, GroupId group = 1) { return {group, {1, 1, number}}; }

NewSegment segment(Name name, uint32_t count, pool::Contents contents = pool::content_of) {
  NewSegment made{.name = name, .group_version = 1};
  for (pool::Block& block : pool::blocks_of(name.segment.counter, count, contents)) {
    const pool::Address address = name.address(static_cast<uint32_t>(block.tag));
    made.blocks.push_back({seal_of(address, block.tag, block.data), block.data});
  }
  return made;
}

// One simulated machine with a store.
struct Machine {
  explicit Machine(uint64_t seed = 1, uint64_t size = 16 * kMiB) : world(seed), bytes(size) {}

  template <class T>
  T run(Task<T> task) {
    return world.run(process, std::move(task));
  }
  void open() {
    close();
    process.restore_power();
    store = run(Store::open(process.env(), "pool", bytes));
  }
  void close() {
    process.kill();
    store.reset();
  }
  Result<> put(uint32_t number, uint32_t count) {
    return run(attempt(store->put(segment(name_of(number), count, contents))));
  }
  bool holds(uint32_t number, uint32_t count) {
    const auto blocks = run(store->read(name_of(number).address(), count));
    for (uint32_t slot = 0; blocks && slot < count; ++slot) {
      if ((*blocks)[slot].data != contents(number, slot)) return false;
    }
    return blocks.has_value();
  }
  std::string refusal() {
    return run(attempt(Store::open(process.env(), "pool", bytes))).error().what();
  }

  sim::World world;
  uint64_t bytes;
  sim::Process& process = world.process("node");
  sim::Drive& drive = process.drive("pool");
  std::unique_ptr<Store> store;
  pool::Contents contents = pool::content_of;
};

class StoreTest : public testing::Test, protected Machine {
 protected:
  StoreTest() { open(); }
};

TEST_F(StoreTest, KeepsItsIdAndSegmentsAcrossARestart) {
  const NodeId id = store->id();
  ASSERT_TRUE(put(1, 1) && put(2, 1024) && put(3, 5));
  run(store->erase({name_of(3)}));
  const uint64_t used = store->used_bytes();
  EXPECT_EQ(used, (1 + 1027) * kBlockBytes);
  open();
  EXPECT_EQ(store->id(), id);
  EXPECT_TRUE(holds(1, 1) && holds(2, 1024));
  EXPECT_FALSE(holds(3, 5));
  EXPECT_EQ(store->used_bytes(), used);
}

class PackedStoreTest : public StoreTest {
 protected:
  PackedStoreTest() { contents = pool::packed_content_of; }

  uint32_t version() { return load<Superblock>(drive.peek(0, kBlockBytes)).version; }
};

TEST_F(PackedStoreTest, ASegmentTakesOnlyItsStoredBytes) {
  uint64_t blocks = 0;
  for (const uint32_t count : {1, 2, 1024}) {
    ASSERT_TRUE(put(count, count));
    blocks += ceil_div(
        pool::kPackedSlotBytes * count + stored_bytes(pool::blocks_of(count, count, contents)),
        kBlockBytes);
  }
  EXPECT_EQ(store->used_bytes(), blocks * kBlockBytes);
  open();
  EXPECT_TRUE(holds(1, 1) && holds(2, 2) && holds(1024, 1024));
  EXPECT_EQ(store->groups().at(1).bytes, blocks * kBlockBytes);
  EXPECT_FALSE(store->describe(name_of(2)).has_plain_blocks());
  EXPECT_TRUE(store->describe(name_of(1024)).has_plain_blocks());
  run(store->erase({name_of(1), name_of(2), name_of(1024)}));
  EXPECT_EQ(store->used_bytes() + store->groups().at(1).bytes, 0);
}

TEST_F(PackedStoreTest, KeepsOutOlderProgramsFromItsFirstPackedSegment) {
  run(store->put(segment(name_of(1), 5)));
  EXPECT_EQ(version(), 3);
  ASSERT_TRUE(put(2, 5));
  open();
  run(store->join_cluster(5));
  EXPECT_EQ(version(), 4);
}

TEST_F(PackedStoreTest, AFlippedBitInItsTableCostsTwoBlocksAtMost) {
  constexpr uint32_t kCount = 20;
  ASSERT_TRUE(put(1, kCount));
  const uint64_t table = store->locate(name_of(1))->runs[0].first * kBlockBytes;
  for (uint64_t at = table; at < table + table_bytes(Form::kPacked, kCount); ++at) {
    drive.flip_bit(at);
    const pool::SealedBlocks blocks = *run(store->read(name_of(1).address(), kCount));
    int bad = 0;
    for (uint32_t slot = 0; slot < kCount; ++slot) {
      bad += blocks[slot].data.empty() ? 1 : 0;
      EXPECT_TRUE(blocks[slot].data.empty() || blocks[slot].data == contents(1, slot));
    }
    EXPECT_THAT(bad, testing::AnyOf(1, 2));
    drive.flip_bit(at);
  }
}

TEST_F(PackedStoreTest, ABadSectorInItsTableCostsOnlyItsOwnBlocks) {
  ASSERT_TRUE(put(1, 1024));
  open();
  drive.bad_byte = store->locate(name_of(1))->runs[0].first * kBlockBytes;
  const pool::SealedBlocks blocks = *run(store->read(name_of(1).address(), 1024));
  EXPECT_TRUE(blocks.front().data.empty());
  EXPECT_TRUE(blocks.back().data == contents(1, 1023));
}

TEST_F(PackedStoreTest, ReadsThatComeTogetherLoadItsTableOnce) {
  constexpr uint32_t kReads = 8;
  ASSERT_TRUE(put(1, 1024));
  const std::unique_ptr<File> file = run(drive.open_to_read());
  const std::shared_ptr<const Location> location = store->locate(name_of(1));
  const uint64_t before = drive.counts().reads;
  std::vector<Task<BlocksRead>> reads;
  reads.reserve(kReads);
  for (uint32_t i = 0; i < kReads; ++i) {
    reads.push_back(read_blocks(process.env(), {*file}, *location, name_of(1).address(99 * i), 1));
  }
  run(gather(process.env(), std::move(reads)));
  EXPECT_EQ(drive.counts().reads - before, kReads + 1);
}

TEST_F(PackedStoreTest, ASegmentThatLacksAnEntryIsDropped) {
  std::vector<Name> odd;
  for (uint32_t number = 1; run(attempt(store->put(segment(name_of(number), 15)))); ++number) {
    if (number % 2 == 1) odd.push_back(name_of(number));
  }
  run(store->erase(odd));
  ASSERT_TRUE(put(0, 300));
  open();
  ASSERT_TRUE(holds(0, 300));
  const size_t parts = ceil_div(store->locate(name_of(0))->runs.size(), kRunsPerEntry);
  ASSERT_GE(parts, 3);
  const sim::Drive::Image whole = drive.save();
  for (size_t part = 0; part < parts; ++part) {
    close();
    drive.restore(whole);
    for (uint64_t at = 0; at < index_block(8, 0) * kBlockBytes; at += sizeof(Entry)) {
      const auto entry = load<Entry>(drive.peek(at, sizeof(Entry)));
      if (entry.blocks == 300 && entry.part == part) drive.flip_bit(at);
    }
    open();
    EXPECT_EQ(store->blocks_in(name_of(0)), 0) << part;
  }
}

TEST_F(PackedStoreTest, WipesFreeSpaceOnceItsLastPlainDataHasGone) {
  const auto put_plain = [&](uint32_t number) { run(store->put(segment(name_of(number), 300))); };
  const auto shows = [&](uint32_t number) {
    return drive.peek(0, bytes).text().contains(pool::content_of(number, 299).text());
  };
  const auto restart_and_wait = [&] {
    open();
    process.spawn(store->keep_wiped());
    world.run_for(10s);
  };
  EXPECT_TRUE(store->is_wiped());
  const Bytes page = pool::content_of(9, 0);
  run(store->put({.name = name_of(9),
                  .blocks = {{seal_of(name_of(9).address(), pool::kPageTag, page), page}}}));
  ASSERT_TRUE(put(1, 15));
  for (const uint32_t number : {2, 3}) put_plain(number);
  run(store->erase({name_of(2)}));
  restart_and_wait();
  EXPECT_FALSE(store->is_wiped());
  EXPECT_NEAR(store->unencrypted_bytes(), 301 * kBlockBytes, kBlockBytes);

  run(store->erase({name_of(3)}));
  ASSERT_TRUE(shows(2) && shows(3));
  restart_and_wait();
  EXPECT_EQ(store->unencrypted_bytes(), 0);
  EXPECT_FALSE(shows(2) || shows(3));
  open();
  EXPECT_TRUE(store->is_wiped() && holds(1, 15));
  EXPECT_TRUE(is_complete(*run(store->read(name_of(9).address(), 1))));
}

TEST(Store, WipesWhatADriveHeldBeforeItWasFormatted) {
  Machine machine;
  machine.drive.restore(sim::erased_at_both_ends(machine.bytes, 'S'));
  machine.contents = pool::packed_content_of;
  machine.open();
  ASSERT_TRUE(machine.put(1, 2));
  machine.process.spawn(machine.store->keep_wiped());
  machine.world.run_until([&] { return machine.store->is_wiped(); });
  EXPECT_FALSE(machine.drive.peek(0, machine.bytes).text().contains("SSSSSSSS"));
  machine.open();
  EXPECT_TRUE(machine.holds(1, 2));
}

TEST(Store, FormatsAndOpensTerabytesWithLittleIo) {
  Machine machine(1, 8 * kTiB);
  machine.open();
  ASSERT_TRUE(machine.put(1, 10));
  machine.open();
  EXPECT_TRUE(machine.holds(1, 10));
  EXPECT_LT(machine.drive.counts().bytes_written, 200 * kKiB);
  EXPECT_LT(machine.drive.counts().bytes_read, 5 * kMiB);
  EXPECT_GT(machine.store->capacity_bytes(), 8 * kTiB / 100 * 99);
}

TEST(Store, AnEntryReachesTheEndOfTheLargestPool) {
  Entry entry;
  const poolstore::Run run{kMaxPoolBlocks - 1027, 1027};
  entry.set_run(3, run);
  EXPECT_EQ(entry.run(3), run);
}

TEST(Store, RefusesWhatIsNotItsOwn) {
  for (const uint64_t offset : {uint64_t{510}, 4 * kKiB, 64 * kKiB, 16 * kMiB - 100}) {
    Machine machine;
    machine.run(machine.process.env().open("pool", machine.bytes));
    machine.drive.flip_bit(offset);
    EXPECT_THAT(machine.refusal(), testing::HasSubstr("something other than a pool"));
    EXPECT_EQ(machine.drive.counts().writes, 0);
  }
  EXPECT_THAT(Machine(1, kMiB).refusal(), testing::HasSubstr("too small"));
}

TEST_F(StoreTest, ANewPoolWithTheOldIdBelievesNoOldEntry) {
  for (uint32_t number = 1; number <= 2100; ++number) ASSERT_TRUE(put(number, 1));
  const NodeId id = store->id();
  close();
  sim::Drive::Image image = drive.save();
  absl::erase_if(image.blocks, [&](const auto& block) {
    return block.first * kBlockBytes < 256 * kKiB ||
           block.first * kBlockBytes >= bytes - 256 * kKiB;
  });
  drive.restore(std::move(image));
  const auto inherit = [](NodeId old) -> Task<NodeId> { co_return old; };
  store = run(Store::open(process.env(), "pool", bytes, {}, std::bind_front(inherit, id)));
  EXPECT_EQ(store->used_bytes(), 0);
  ASSERT_TRUE(put(1, 5));
  open();
  EXPECT_EQ(store->id(), id);
  EXPECT_TRUE(holds(1, 5));
}

TEST_F(StoreTest, RefusesAnotherCluster) {
  run(store->join_cluster(5));
  open();
  run(store->join_cluster(5));
  EXPECT_THROW(run(store->join_cluster(6)), Error);
}

TEST_F(StoreTest, MendsEitherSuperblock) {
  const NodeId id = store->id();
  for (const uint64_t home : kSuperblockHomes) {
    close();
    drive.flip_bit(home * kBlockBytes + 30);
    open();
    EXPECT_EQ(store->id(), id);
  }
}

TEST_F(StoreTest, KeepsAKeystoreWhoseOnlySoundCopyCannotBeRead) {
  pb::KeystoreCopy offer;
  offer.set_keystore("wrapped keys");
  run(store->offer_keystore(offer));
  close();
  drive.flip_bit(kSuperblockHomes[0] * kBlockBytes + kKeystoreOffset + 10);
  drive.bad_byte = kSuperblockHomes[1] * kBlockBytes;
  EXPECT_FALSE(run(attempt(Store::open(process.env(), "pool", bytes))));
  drive.bad_byte = UINT64_MAX;
  open();
  EXPECT_EQ(run(store->offer_keystore({})).keystore(), offer.keystore());
}

TEST_F(StoreTest, AnAuditWritesOnlyTheSideOfTheIndexThatCannotBeRead) {
  ASSERT_TRUE(put(1, 2));
  drive.bad_blocks = {index_block(1, 0)};
  const uint64_t writes = drive.counts().writes;
  EXPECT_EQ(run(store->audit()), 1);
  EXPECT_EQ(drive.counts().writes, writes + 1);
}

TEST_F(StoreTest, AnAuditMendsTheUnusedPagesThatAStartReads) {
  ASSERT_TRUE(put(1, 2));
  drive.bad_blocks = {index_block(40, 0)};
  run(store->audit());
  open();
  EXPECT_EQ(store->failure(), "");
}

TEST_F(StoreTest, DoesNotCallADamagedPoolForeign) {
  close();
  for (const uint64_t home : kSuperblockHomes) drive.flip_bit(home * kBlockBytes + 30);
  EXPECT_THAT(refusal(), testing::HasSubstr("either superblock"));
}

TEST_F(StoreTest, TakesTheLargestSegmentWhenOnlySingleBlocksAreFree) {
  std::vector<Task<>> puts;
  const auto count = static_cast<uint32_t>(store->capacity_bytes() / kBlockBytes);
  puts.reserve(count);
  for (uint32_t i = 0; i < count; ++i) puts.push_back(store->put(segment(name_of(i), 1)));
  run(run_all(process.env(), std::move(puts), 256));
  EXPECT_EQ(put(count, 1).error().code(), Code::kNoSpace);
  std::vector<Name> names;
  names.reserve(1027);
  for (uint32_t i = 0; i < 1027; ++i) names.push_back(name_of(2 * i));
  run(store->erase(names));
  ASSERT_TRUE(put(count, 1024));
  open();
  EXPECT_TRUE(holds(count, 1024) && holds(1, 1));
  EXPECT_EQ(store->used_bytes(), store->capacity_bytes());
}

TEST_F(StoreTest, ConcurrentSegmentsShareSyncs) {
  std::vector<Task<>> puts;
  puts.reserve(200);
  for (uint32_t i = 0; i < 200; ++i) puts.push_back(store->put(segment(name_of(i / 2), 2)));
  const uint64_t before = drive.counts().syncs;
  run(run_all(process.env(), std::move(puts)));
  EXPECT_LE(drive.counts().syncs - before, 4);
  EXPECT_EQ(store->used_bytes(), 300 * kBlockBytes);
}

TEST_F(StoreTest, AnInventoryWaitsForAcceptedWrites) {
  process.spawn(store->put(segment(name_of(1), 100)));
  world.run_for(100us);
  EXPECT_THAT(store->list({1}, 10), testing::IsEmpty());
  run(store->finish_writes(1));
  EXPECT_EQ(store->list({1}, 10).size(), 1);
  close();
}

TEST_F(StoreTest, DropsAGroupOnlyAtALaterVersion) {
  NewSegment made = segment(name_of(1), 2);
  made.group_version = 5;
  run(store->put(made));
  run(store->put(segment(name_of(2, 2), 2)));
  open();
  run(store->drop(1, 4));
  EXPECT_TRUE(holds(1, 2));
  run(store->drop(1, 6));
  EXPECT_FALSE(holds(1, 2));
  EXPECT_EQ(store->blocks_in(name_of(2, 2)), 2);
}

TEST_F(StoreTest, ReusesDeletedSpaceAndLaterGivesItBack) {
  for (uint32_t i = 0; i < 20; ++i) {
    ASSERT_TRUE(put(i, 256));
    run(store->erase({name_of(i)}));
  }
  EXPECT_THAT(drive.allocated_bytes(), testing::AllOf(testing::Gt(kMiB), testing::Lt(2 * kMiB)));
  drive.full = true;  // otherwise the simulated drive may ignore a discard
  world.run_for(70s);
  EXPECT_LT(drive.allocated_bytes(), 100 * kKiB);
}

// A member of etcd on the same file system could not start again.
TEST(SpareSpace, OnlyRecordsThatALogHasTakeTheLastOfAFileSystem) {
  Machine node(1, 256 * kMiB);
  node.open();
  const uint64_t before = node.drive.allocated_bytes();
  const auto taken_of = [&](uint64_t room) {
    node.drive.most_bytes = before + room;
    node.world.run_for(20s);
    return node.drive.allocated_bytes() - before;
  };
  node.store->allocate_for_log(8 * kMiB, kGiB);
  EXPECT_EQ(taken_of(200 * kMiB), 12 * kMiB);
  EXPECT_EQ(taken_of(2 * kGiB), 80 * kMiB);
}

TEST_F(StoreTest, FailsOnceItsDataWritesKeepFailingThoughNoMoreCome) {
  ASSERT_TRUE(put(1, 8));
  const uint64_t used = store->used_bytes();
  for (const Duration lasting : {1500ms, 5000ms}) {
    EXPECT_EQ(store->failure(), "");
    drive.write_error_rate = 1;
    EXPECT_FALSE(put(2, 8));
    world.run_for(lasting);
    drive.write_error_rate = 0;
    world.run_for(5s);
    EXPECT_EQ(store->used_bytes(), used);
  }
  EXPECT_THAT(store->failure(), testing::HasSubstr("takes no more writes"));
}

TEST_F(StoreTest, AFullFileSystemStopsOnlyGrowth) {
  ASSERT_TRUE(put(1, 100) && put(2, 100));
  drive.full = true;
  EXPECT_EQ(put(3, 50).error().code(), Code::kNoSpace);
  EXPECT_EQ(store->capacity_bytes(), store->used_bytes());
  run(store->erase({name_of(1)}));
  EXPECT_TRUE(put(3, 50));
  drive.full = false;
  world.run_for(10s);
  EXPECT_TRUE(put(4, 1000));
  EXPECT_EQ(store->failure(), "");
}

TEST_F(StoreTest, ABlockCostsOneBlockOnceItsSealsAreKnown) {
  ASSERT_TRUE(put(1, 1024));
  Env& env = process.env();
  const std::unique_ptr<File> file = run(env.open_to_read("pool"));
  const std::shared_ptr<const Location> location = store->locate(name_of(1));
  ASSERT_TRUE(run(read_blocks(env, {*file}, *location, name_of(1).address(3), 1)).intact);
  const sim::Drive::Counts before = drive.counts();
  const BlocksRead read = run(read_blocks(env, {*file}, *location, name_of(1).address(700), 1));
  EXPECT_EQ(read.run.data, pool::content_of(1, 700));
  EXPECT_EQ(drive.counts().reads, before.reads + 1);
  EXPECT_EQ(drive.counts().bytes_read, before.bytes_read + kBlockBytes);
}

TEST_F(StoreTest, ALocationThatIsOutOfDateGivesNothingOfTheNextSegment) {
  ASSERT_TRUE(put(1, 8));
  const std::shared_ptr<const Location> location = store->locate(name_of(1));
  run(store->erase({name_of(1)}));
  ASSERT_TRUE(put(2, 8));
  ASSERT_EQ(store->locate(name_of(2))->runs, location->runs);
  const std::unique_ptr<File> file = run(process.env().open_to_read("pool"));
  const BlocksRead read =
      run(read_blocks(process.env(), {*file}, *location, name_of(1).address(), 8));
  EXPECT_FALSE(read.intact);
  EXPECT_EQ(read.run.data, Bytes::zeros(8 * kBlockBytes));
}

TEST(Store, ReadErrorsAtAStartFreeNothing) {
  int failed_starts = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Machine machine(seed);
    machine.open();
    for (uint32_t number = 0; number < 100; ++number) ASSERT_TRUE(machine.put(number, 2));
    machine.close();
    machine.drive.read_error_rate = 0.1 + 0.025 * static_cast<double>(seed % 20);
    auto opened = machine.run(attempt(Store::open(machine.process.env(), "pool", machine.bytes)));
    machine.drive.read_error_rate = 0;
    if (opened) {
      machine.store = std::move(*opened);
      const std::string failure = machine.store->failure();
      EXPECT_EQ(machine.put(100, 50).has_value(), failure.empty());
      failed_starts += failure.contains("index cannot be read");
    }
    machine.open();
    for (uint32_t number = 0; number < 100; ++number) ASSERT_TRUE(machine.holds(number, 2));
  }
  EXPECT_GT(failed_starts, 0);
}

TEST_F(StoreTest, AWriteThatMeetsTheReplacementOfADroppedSegmentIsStored) {
  ASSERT_TRUE(put(1, 8));
  NewSegment replacement = segment(name_of(1), 8);
  replacement.replace = true;
  std::vector<Task<>> steps;
  steps.push_back(store->put(std::move(replacement)));
  steps.push_back(store->drop(1, 1));
  steps.push_back(store->put(segment(name_of(1), 8)));
  run(run_all(process.env(), std::move(steps)));
  EXPECT_TRUE(holds(1, 8));
}

TEST_F(StoreTest, AFailedSyncIsFinal) {
  ASSERT_TRUE(put(1, 4) && put(2, 4));
  drive.write_error_rate = 1;
  EXPECT_THROW(run(store->erase({name_of(2)})), Error);
  drive.write_error_rate = 0;
  EXPECT_EQ(put(3, 4).error().code(), Code::kIo);
  EXPECT_NE(store->failure(), "");
  EXPECT_TRUE(holds(1, 4));
}

TEST_F(StoreTest, AFlippedBitInTheIndexCostsAtMostTheLastChange) {
  for (uint32_t i = 0; i < 6; ++i) ASSERT_TRUE(put(i, 1 + i));
  close();
  const sim::Drive::Image image = drive.save();
  for (uint64_t side = 0; side < 2; ++side) {
    for (uint64_t byte = 0; byte < 7 * sizeof(Entry); byte += 13) {
      drive.restore(image);
      drive.flip_bit(index_block(0, side) * kBlockBytes + byte);
      open();
      for (uint32_t i = 0; i < 5; ++i) ASSERT_TRUE(holds(i, 1 + i));
      close();
    }
  }
}

TEST_F(StoreTest, ADeletedEntryThatComesBackLosesToTheNewOwnerOfItsSpace) {
  std::vector<Task<>> puts;
  puts.reserve(65);
  for (uint32_t i = 0; i < 65; ++i) puts.push_back(store->put(segment(name_of(i), 1)));
  run(run_all(process.env(), std::move(puts), 1));
  run(store->erase({name_of(62), name_of(63), name_of(64)}));
  ASSERT_TRUE(put(100, 2));
  close();
  drive.flip_bit(index_block(1, 1) * kBlockBytes + 20);
  const ProbeCount abandoned("poolstore.entry_abandoned");
  open();
  EXPECT_EQ(abandoned(), 1);
  EXPECT_TRUE(holds(100, 2));
  EXPECT_EQ(store->blocks_in(name_of(64)), 0);
}

// What a store has promised, under a workload that power cuts interrupt.
struct Model {
  Task<> churn(Store& store, sim::Random& random) {
    while (true) {
      if (durable.size() > 60 || (!durable.empty() && random() % 3 == 0)) {
        const uint32_t number =
            std::next(durable.begin(), static_cast<int>(random() % durable.size()))->first;
        durable.erase(number);
        co_await store.erase({name_of(number)});
        erased.insert(number);
      } else {
        const uint32_t number = ++last;
        const auto count = static_cast<uint32_t>(1 + random() % (random() % 4 == 0 ? 90 : 3));
        co_await store.put(segment(name_of(number), count));
        durable[number] = count;
      }
    }
  }

  uint32_t last = 0;
  std::map<uint32_t, uint32_t> durable;
  std::set<uint32_t> erased;
};

void survive_power_cuts(uint64_t seed) {
  Machine machine(seed, kMinPoolBytes);
  Model model;
  for (int round = 0; round < 12; ++round) {
    // The first cut may come during formatting, and the others during recovery.
    machine.process.spawn([](Env& env, uint64_t bytes) -> Task<> {
      co_await Store::open(env, "pool", bytes);
    }(machine.process.env(), machine.bytes));
    machine.world.run_for(1us * (machine.world.random()() % 3000));
    machine.process.cut_power();
    machine.open();
    for (const auto& [number, count] : model.durable) ASSERT_TRUE(machine.holds(number, count));
    for (const pool::StoredSegment& stored : machine.store->list({1}, SIZE_MAX)) {
      ASSERT_FALSE(model.erased.contains(stored.id.counter));
      ASSERT_TRUE(machine.holds(stored.id.counter, stored.blocks));
      model.durable[stored.id.counter] = stored.blocks;
    }
    for (int i = 0; i < 8; ++i) {
      machine.process.spawn(model.churn(*machine.store, machine.world.random()));
    }
    // Just after a sync begins, when the most is in flight.
    machine.world.run_for(10ms * (machine.world.random()() % 12) +
                          1us * (machine.world.random()() % 1500));
    round % 4 == 3 ? machine.process.kill() : machine.process.cut_power();
    machine.store.reset();
  }
}

TEST(Store, PowerCutsLoseNothingThatWasAcknowledged) {
  const ProbeCount torn("poolstore.index_page_mended");
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    ASSERT_NO_FATAL_FAILURE(survive_power_cuts(seed)) << "seed " << seed;
  }
  EXPECT_GT(torn(), 0);
}

}  // namespace
}  // namespace millpond::poolstore
