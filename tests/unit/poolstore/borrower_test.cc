#include "node/pool/borrower.h"

#include <gmock/gmock.h>

#include "node/pool/settler.h"
#include "protocol/log/packing.h"
#include "runtime/base/checksum.h"
#include "sim/world/world.h"
#include "unit/pool/contents.h"

namespace millpond::poolstore {
namespace {

// A store, and a log whose first record has a piece for each of the blocks from 5. Its second has
// another for block 5.
class BorrowerTest : public testing::Test {
 protected:
  static constexpr uint32_t kCount = 16;
  static constexpr Name kName{1, {1, 1, 1}};

  BorrowerTest() {
    while (space.prepared() < layout.chunks) space.add_prepared();
    space.open(0, 1);
    for (uint32_t slot = 0; slot < kCount; ++slot)
      blocks.push_back(pool::packed_content_of(2, slot));
    add_record(blocks);
    const Bytes second = pool::packed_content_of(3, 0).slice(0, 60);
    add_record({second});
    blocks[0] = flatten({blocks[0], second});
    space.close(0);
    tasks.spawn(borrower.return_pins());
  }
  ~BorrowerTest() override { process.kill(); }

  template <class T>
  T run(Task<T> task) {
    return world.run(process, std::move(task));
  }
  void add_record(const Rope& pieces) {
    const Bytes data = flatten(pieces);
    const uint64_t position = layout.start_of(0) + logged.size() * 128 * kKiB;
    Bytes padded = Bytes::allocate_aligned(round_up(data.size(), kBlockBytes));
    std::fill_n(padded.mutable_data(), padded.size(), 0xee);
    std::ranges::copy(ByteSpan(data), padded.mutable_data());
    run(log->write(position, padded, File::Durability::kOnReturn));
    logged.push_back({1, logged.size() + 1, {}});
    for (const Bytes& piece : pieces) {
      logged.back().parts.push_back(checksum(piece));
      logged.back().sizes.push_back(piece.size());
    }
    index.add({.disk = 7,
               .epoch = 1,
               .entry = {.seq = logged.size(),
                         .length = pieces.size() * kBlockBytes,
                         .offset_sectors = 5 * kBlockBytes / kSectorBytes,
                         .packed_sectors = ceil_div(data.size(), kSectorBytes),
                         .pieces = 1,
                         .data_checksum = log::data_checksum_of(data),
                         .sector = static_cast<uint32_t>(position / kSectorBytes)}});
  }
  // Two of its blocks are attached.
  pool::ByReference message() const {
    pool::ByReference made{.disk = 7, .records = logged};
    for (uint32_t slot = 0; slot < kCount; ++slot) {
      made.slots.push_back(
          {pool::Source{0}, {seal_of(kName.address(slot), 5 + slot, blocks[slot]), blocks[slot]}});
    }
    made.slots[0].source->second = 1;
    made.slots[7].source = made.slots[9].source = std::nullopt;
    return made;
  }
  void expect_whole(Store& holder) {
    const auto found = run(holder.read(kName.address(), kCount));
    for (uint32_t slot = 0; slot < kCount; ++slot) {
      EXPECT_EQ(found->at(slot).data, blocks[slot]) << slot;
      EXPECT_EQ(found->at(slot).seal.tag(), 5 + slot);
    }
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
  Rope blocks;
  std::vector<pool::LoggedRecord> logged;
  TaskGroup tasks{env};
};

TEST_F(BorrowerTest, SealsBlocksThatItNeverReadAndCountsTheirSettledSize) {
  ASSERT_TRUE(put(message())->lacking().empty());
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

TEST_F(BorrowerTest, TakesNoChecksumsButThoseOfTheLoggedBytes) {
  pool::ByReference swapped = message();
  std::swap(swapped.records[0].parts[3], swapped.records[0].parts[4]);
  std::swap(swapped.records[0].sizes[3], swapped.records[0].sizes[4]);
  for (const uint32_t slot : {3, 4}) {
    swapped.slots[slot].block.seal = seal_of(kName.address(slot), 5 + slot, blocks[7 - slot]);
  }
  EXPECT_EQ(put(swapped)->lacking_size(), kCount - 2);
  EXPECT_EQ(store->blocks_in(kName), 0);
  EXPECT_EQ(space.pinned_bytes(), 0);
}

TEST_F(BorrowerTest, LacksAPiecedBlockThatIsNotTheHosts) {
  pool::ByReference named = message();
  named.slots[0].source->second.reset();
  EXPECT_EQ(put(named)->lacking_size(), kCount - 2);
  named.slots[2].source->second = 1;
  EXPECT_THAT(put(named)->lacking(), testing::ElementsAre(2));
}

TEST_F(BorrowerTest, HasAnOlderHostSendItsBlocks) {
  pool::ByReference plain = message();
  for (pool::LoggedRecord& record : plain.records) record.sizes.clear();
  EXPECT_TRUE(put(plain)->log_is_full());
}

TEST_F(BorrowerTest, TakesAReferenceOnlyWithRoomToSettleIt) {
  const uint64_t settled_bytes =
      packed_blocks(Form::kPacked, kCount, total_size(blocks)) * kBlockBytes;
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
