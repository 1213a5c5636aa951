#include "node/pool/borrower.h"

#include <gmock/gmock.h>

#include "node/pool/settler.h"
#include "runtime/base/checksum.h"
#include "sim/world/world.h"
#include "unit/pool/contents.h"

namespace millpond::poolstore {
namespace {

// A store, and a log with one record that starts a sector before block 5 and ends with block 20.
class BorrowerTest : public testing::Test {
 protected:
  static constexpr uint64_t kOffset = 5 * kBlockBytes - kSectorBytes;
  static constexpr uint32_t kCount = 16;
  static constexpr Name kName{1, {1, 1, 1}};

  BorrowerTest() {
    Rope pieces{Bytes::zeros(kSectorBytes)};
    for (uint32_t slot = 0; slot < kCount; ++slot) pieces.push_back(pool::content_of(1, slot));
    data = flatten(pieces);
    Bytes chunk = Bytes::allocate_aligned(round_up(data.size(), kBlockBytes));
    std::ranges::copy(ByteSpan(data), chunk.mutable_data());
    run(log->write(layout.start_of(0), chunk, File::Durability::kOnReturn));
    while (space.prepared() < layout.chunks) space.add_prepared();
    space.open(0, 1);
    index.add({.disk = 7,
               .epoch = 1,
               .entry = {.seq = 1,
                         .length = data.size(),
                         .offset_sectors = kOffset / kSectorBytes,
                         .data_checksum = checksum(data),
                         .sector = static_cast<uint32_t>(layout.start_of(0) / kSectorBytes)}});
    space.close(0);
    tasks.spawn(borrower.return_pins());
  }
  ~BorrowerTest() override { process.kill(); }

  template <class T>
  T run(Task<T> task) {
    return world.run(process, std::move(task));
  }
  pool::ByReference message(uint64_t first_tag = 5) const {
    pool::ByReference made{.disk = 7, .records = {{1, 1, pool::part_checksums(kOffset, data)}}};
    for (uint32_t slot = 0; slot < kCount; ++slot) {
      made.slots.push_back({0, {seal_of(kName.address(slot), first_tag + slot, 0U), {}}});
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
  TaskGroup tasks{env};
};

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
  EXPECT_EQ(space.first_free(), 0U);
  EXPECT_EQ(store->used_bytes(), 0);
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
