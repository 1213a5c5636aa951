#include "node/pool/borrower.h"

#include <gmock/gmock.h>

#include "node/pool/settler.h"
#include "protocol/log/packing.h"
#include "runtime/base/checksum.h"
#include "sim/world/world.h"
#include "unit/pool/contents.h"

namespace millpond::poolstore {
namespace {

Bytes sectors(uint8_t fill, size_t count) {
  return Bytes::copy(std::vector<uint8_t>(count * kSectorBytes, fill));
}

// A store, and a log whose first record starts a sector before block 5 and ends with block 20. The
// second, which is packed, lies within block 4, and the third within block 21.
class BorrowerTest : public testing::Test {
 protected:
  static constexpr uint64_t kOffset = 5 * kBlockBytes - kSectorBytes;
  static constexpr uint32_t kCount = 16;
  static constexpr Name kName{1, {1, 1, 1}};

  BorrowerTest() {
    Rope pieces{sectors('c', 1)};
    for (uint32_t slot = 0; slot < kCount; ++slot) pieces.push_back(pool::content_of(1, slot));
    data = flatten(pieces);
    while (space.prepared() < layout.chunks) space.add_prepared();
    space.open(0, 1);
    add_record(kOffset, data);
    add_record(4 * kBlockBytes + kSectorBytes, sectors('a', 4), true);
    add_record(21 * kBlockBytes + 2 * kSectorBytes, sectors('b', 3));
    space.close(0);
    tasks.spawn(borrower.return_pins());
  }
  ~BorrowerTest() override { process.kill(); }

  template <class T>
  T run(Task<T> task) {
    return world.run(process, std::move(task));
  }
  void add_record(uint64_t offset, const Bytes& bytes, bool packed = false) {
    const Bytes stored = packed ? log::pack(bytes) : bytes;
    const uint64_t position = layout.start_of(0) + logged.size() * 128 * kKiB;
    Bytes padded = Bytes::allocate_aligned(round_up(stored.size(), kBlockBytes));
    std::fill_n(padded.mutable_data(), padded.size(), 0xee);
    std::ranges::copy(ByteSpan(stored), padded.mutable_data());
    run(log->write(position, padded, File::Durability::kOnReturn));
    logged.push_back({1, logged.size() + 1, pool::part_checksums(offset, bytes)});
    logstore::Entry entry{.seq = logged.size(),
                          .length = bytes.size(),
                          .offset_sectors = offset / kSectorBytes,
                          .data_checksum = checksum(bytes),
                          .sector = static_cast<uint32_t>(position / kSectorBytes)};
    entry.packed_sectors = packed ? stored.size() / kSectorBytes : 0;
    index.add({.disk = 7, .epoch = 1, .entry = entry});
  }
  // Its first slot is block 4, from two records, and its last is block 21.
  pool::ByReference pieced_message() const {
    pool::ByReference made = message(4);
    made.records = logged;
    made.slots.front() = {pool::Source{1, true, 0}, {seal_of(kName.address(0), 4, block_4), {}}};
    made.slots.back() = {pool::Source{2, true},
                         {seal_of(kName.address(kCount - 1), 21, block_21), {}}};
    return made;
  }
  pool::ByReference message(uint64_t first_tag = 5) const {
    pool::ByReference made{.disk = 7, .records = {logged.front()}};
    for (uint32_t slot = 0; slot < kCount; ++slot) {
      made.slots.push_back(
          {pool::Source{0}, {seal_of(kName.address(slot), first_tag + slot, 0U), {}}});
    }
    return made;
  }
  Result<pb::PoolDone> put(const pool::ByReference& sent, uint64_t fill_limit = UINT64_MAX) {
    return run(
        attempt(borrower.put({.name = kName, .fill_limit = fill_limit},
                             pool::decode_references(flatten(encode_references(sent)), kCount))));
  }

  sim::World world{1};
  sim::Process& process = world.process("node");
  Env& env = process.env();
  const logstore::Layout layout{.secret = 9, .chunk_bytes = kMiB, .chunks = 16};
  std::unique_ptr<File> log = run(env.open("log", 17 * kMiB));
  logstore::Space space{layout};
  logstore::Index index{space};
  logstore::Lender lender{layout, space, index, {}};
  Remote<logstore::Lender> remote;
  Remote<logstore::Lender>::Home home{remote, env, lender};
  std::unique_ptr<Store> store = run(Store::open(env, "pool", 16 * kMiB));
  Borrower borrower{env, *store, remote, "log"};
  Bytes data;
  std::vector<pool::LoggedRecord> logged;
  const Bytes block_4 = flatten({sectors(0, 1), sectors('a', 4), sectors(0, 2), sectors('c', 1)});
  const Bytes block_21 = flatten({sectors(0, 2), sectors('b', 3), sectors(0, 3)});
  TaskGroup tasks{env};
};

// Its fourth record has a piece for each of the blocks from 5, and its fifth another for block 5.
class PiecesBorrowerTest : public BorrowerTest {
 protected:
  PiecesBorrowerTest() {
    Rope pieces;
    for (uint32_t slot = 0; slot < kCount; ++slot)
      pieces.push_back(pool::packed_content_of(2, slot));
    add_pieces(pieces);
    add_pieces({pool::packed_content_of(3, 0).slice(0, 60)});
    pieces[0] = flatten({pieces[0], pool::packed_content_of(3, 0).slice(0, 60)});
    named = {.disk = 7, .records = {logged[3], logged[4]}};
    for (uint32_t slot = 0; slot < kCount; ++slot) {
      named.slots.push_back(
          {pool::Source{0}, {seal_of(kName.address(slot), 5 + slot, pieces[slot]), pieces[slot]}});
    }
    named.slots[0].source->second = 1;
    named.slots[7].source = named.slots[9].source = std::nullopt;
  }

  void add_pieces(const Rope& pieces) {
    const Bytes all = flatten(pieces);
    add_record(5 * kBlockBytes, flatten({all, Bytes::zeros(-all.size() % kSectorBytes)}));
    logged.back().parts.clear();
    for (const Bytes& piece : pieces) {
      logged.back().parts.push_back(checksum(piece));
      logged.back().sizes.push_back(piece.size());
    }
    logstore::Entry entry = *index.find(7, 1, logged.size());
    entry.pieces = 1;
    entry.packed_sectors = std::exchange(entry.length, pieces.size() * kBlockBytes) / kSectorBytes;
    index.add({.disk = 7, .epoch = 1, .entry = entry});
  }
  void expect_whole(Store& holder) {
    const auto blocks = run(holder.read(kName.address(), kCount));
    for (uint32_t slot = 0; slot < kCount; ++slot) {
      EXPECT_EQ(blocks->at(slot).data, named.slots[slot].block.data) << slot;
    }
  }

  pool::ByReference named;
};

TEST_F(PiecesBorrowerTest, CountsAsItsSettledSizeBeforeAndAfterAStartAndSettling) {
  ASSERT_TRUE(put(named)->lacking().empty());
  EXPECT_EQ(process.drive("log").counts().reads, 0);
  expect_whole(*store);
  const uint64_t used = store->used_bytes();
  EXPECT_LT(used, kCount * kBlockBytes);
  process.cut_power();
  process.restore_power();
  const auto again = run(Store::open(env, "pool", 16 * kMiB));
  again->read_log_through(run(env.open("log", 17 * kMiB)));
  EXPECT_EQ(again->pins(), store->pins());
  EXPECT_EQ(again->used_bytes(), used);
  EXPECT_EQ(again->describe(kName).bytes(), used);
  run(again->put(
      {.name = kName, .blocks = *run(again->read(kName.address(), kCount)), .replace = true}));
  world.run_for(100ms);
  expect_whole(*again);
  EXPECT_EQ(again->unsettled_bytes(), 0);
  EXPECT_EQ(again->used_bytes(), used);
  EXPECT_EQ(again->groups().at(1).bytes, used);
}

TEST_F(PiecesBorrowerTest, TakesNoPiecesButThoseThatWereLogged) {
  pool::ByReference swapped = named;
  std::swap(swapped.records[0].parts[3], swapped.records[0].parts[4]);
  std::swap(swapped.records[0].sizes[3], swapped.records[0].sizes[4]);
  for (const uint32_t slot : {3, 4}) {
    swapped.slots[slot].block.seal =
        seal_of(kName.address(slot), 5 + slot, named.slots[7 - slot].block.data);
  }
  EXPECT_EQ(put(swapped)->lacking_size(), kCount - 2);
  EXPECT_EQ(space.pinned_bytes(), 0);
}

TEST_F(PiecesBorrowerTest, LacksBlocksThatAreNotTheHosts) {
  named.slots[0].source->second.reset();
  EXPECT_EQ(put(named)->lacking_size(), kCount - 2);
  named.slots[2].source->second = 1;
  EXPECT_THAT(put(named)->lacking(), testing::ElementsAre(2));
}

TEST_F(BorrowerTest, SealsBlocksThatItNeverRead) {
  ASSERT_TRUE(put(message())->lacking().empty());
  EXPECT_EQ(process.drive("log").counts().reads, 0);
  const auto blocks = run(store->read(kName.address(), kCount));
  for (uint32_t slot = 0; slot < kCount; ++slot) {
    EXPECT_EQ(blocks->at(slot).data, pool::content_of(1, slot));
    EXPECT_EQ(blocks->at(slot).seal.tag(), 5 + slot);
  }
}

TEST_F(BorrowerTest, TakesNoChecksumsButThoseOfTheLoggedBytes) {
  pool::ByReference swapped = message();
  std::swap(swapped.records[0].parts[3], swapped.records[0].parts[4]);
  EXPECT_EQ(put(swapped)->lacking_size(), kCount);
  EXPECT_EQ(store->blocks_in(kName), 0);
  EXPECT_EQ(space.pinned_bytes(), 0);
}

TEST_F(BorrowerTest, LacksBlocksThatTheRecordDoesNotCoverWhole) {
  EXPECT_THAT(put(message(4))->lacking(), testing::ElementsAre(0));
  EXPECT_THAT(put(message(6))->lacking(), testing::ElementsAre(kCount - 1));
}

TEST_F(BorrowerTest, PiecesBlocksTogetherFromRecordsAndZeros) {
  ASSERT_TRUE(put(pieced_message())->lacking().empty());
  EXPECT_EQ(process.drive("log").counts().reads, 0);
  const auto blocks = run(store->read(kName.address(), kCount));
  EXPECT_TRUE(is_complete(*blocks));
  EXPECT_EQ(blocks->front().data, block_4);
  EXPECT_EQ(blocks->back().data, block_21);
  process.cut_power();
  process.restore_power();
  EXPECT_EQ(run(Store::open(env, "pool", 16 * kMiB))->pins(), store->pins());
}

TEST_F(BorrowerTest, LacksAPiecedBlockThatIsNotTheHosts) {
  pool::ByReference over_data = pieced_message();
  over_data.slots.back().block.seal = seal_of(kName.address(kCount - 1), 21, sectors('b', 8));
  EXPECT_THAT(put(over_data)->lacking(), testing::ElementsAre(kCount - 1));
  pool::ByReference backwards = pieced_message();
  backwards.slots.front().source = {0, true, 1};
  EXPECT_THAT(put(backwards)->lacking(), testing::ElementsAre(0));
}

TEST_F(BorrowerTest, TakesAReferenceOnlyWithRoomToSettleIt) {
  const uint64_t settled_bytes = stored_blocks(kCount) * kBlockBytes;
  EXPECT_EQ(put(message(), settled_bytes - 1).error().code(), Code::kNoSpace);
  world.run_for(1ms);
  EXPECT_EQ(space.pinned_bytes(), 0);
  ASSERT_TRUE(put(message(), settled_bytes));
  EXPECT_EQ(store->used_bytes(), settled_bytes);
}

TEST_F(BorrowerTest, AChunkIsFreeOnceNeitherARecordNorATableNeedsIt) {
  ASSERT_TRUE(put(message()) && put(message()));
  index.release_all(7);
  world.run_for(1ms);
  EXPECT_NE(space.first_free(), 0U);
  run(store->erase({kName}));
  world.run_for(1ms);
  EXPECT_EQ(space.first_free(), 0U);
  EXPECT_EQ(store->used_bytes(), 0);
}

// Or a start could find the table without its blocks, and report a loss.
TEST_F(BorrowerTest, ErasingKeepsTheChunkUntilTheEntryIsDurablyFree) {
  ASSERT_TRUE(put(message()));
  index.release_all(7);
  process.drive("pool").write_latency = {20ms, 20ms};
  tasks.spawn(store->erase({kName}));
  world.run_until([&] { return space.first_free() == 0U; });
  process.cut_power();
  process.restore_power();
  EXPECT_EQ(run(Store::open(env, "pool", 16 * kMiB))->blocks_in(kName), 0);
}

TEST_F(BorrowerTest, SettlingKeepsTheChunkUntilTheCopyIsDurable) {
  ASSERT_TRUE(put(message()));
  index.release_all(7);
  Settler settler(env, *store, remote, [](const Name&) { FAIL(); });
  TaskGroup settling(env);
  settling.spawn(settler.run());
  const uint64_t syncs = process.drive("pool").counts().syncs;
  world.run_until([&] { return space.first_free() == 0U; });
  EXPECT_GE(process.drive("pool").counts().syncs, syncs + 2);
  settling.cancel();
  process.cut_power();
  process.restore_power();
  const auto reopened = run(Store::open(env, "pool", 16 * kMiB));
  EXPECT_TRUE(is_complete(*run(reopened->read(kName.address(), kCount))));
}

TEST_F(BorrowerTest, ALogThatNeedsItsRoomLendsNothing) {
  for (logstore::ChunkId chunk = 1; chunk < 9; ++chunk) space.open(chunk, chunk + 1);
  EXPECT_TRUE(put(message())->log_is_full());
}

}  // namespace
}  // namespace millpond::poolstore
