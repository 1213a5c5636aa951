#include <gtest/gtest.h>

#include "host/cache/library.h"
#include "protocol/cluster/level.h"
#include "runtime/base/mix.h"
#include "sim/world/memory_store.h"
#include "sim/world/open_handshake.h"
#include "unit/pool/contents.h"

namespace millpond::cache {
namespace {

pool::Address place(uint32_t segment, uint32_t slot = 0) { return {{1, 1, segment}, 1, slot}; }

// From this one on, blocks have any size but that of a plain one, and half of it on average.
constexpr uint32_t kPacked = 100;

Fetched piece(uint32_t segment, uint32_t slot, uint32_t count) {
  pool::SealedBlocks blocks;
  for (uint32_t i = slot; i < slot + count; ++i) {
    const size_t size = segment < kPacked ? kBlockBytes : 1 + mix(segment, i) % (kBlockBytes - 1);
    const Bytes data = pool::content_of(segment, i).slice(0, size);
    blocks.push_back({seal_of(place(segment, i), i, data), data});
  }
  Rope message;
  append_blocks(message, blocks);
  return {place(segment, slot), pool::decode_run(flatten(message), count)};
}

class CacheFileTest : public testing::Test {
 protected:
  CacheFileTest() { reopen(); }

  void reopen() {
    file.reset();
    file = world.run(host, CacheFile::open(host.env(), "cache", 8 * kMiB));
  }
  void store(uint32_t segment, Provenance provenance = {}) {
    world.run(host, file->store(Chunk::of(
                        {piece(segment, 40, 8), piece(segment, 0, 16), piece(segment, 16, 16)},
                        provenance, true)));
  }
  // How many blocks it gives, which must be right.
  uint32_t read(uint32_t segment, uint32_t slot, uint32_t count) {
    const pool::SealedRun run = world.run(host, file->read(place(segment, slot), count));
    EXPECT_TRUE(run.data == piece(segment, slot, run.count()).blocks.data);
    return run.count();
  }

  sim::World world;
  sim::Process& host = world.process("host");
  sim::Drive& drive = host.drive("cache");
  std::unique_ptr<CacheFile> file;
};

TEST_F(CacheFileTest, GivesWhatWasStoredAfterARestartWithOneDeviceRead) {
  store(1);
  reopen();
  const uint64_t reads = drive.counts().reads;
  EXPECT_EQ(read(1, 3, 64), 29);
  EXPECT_EQ(drive.counts().reads - reads, 1);
  EXPECT_EQ(read(1, 32, 16), 0);
  EXPECT_EQ(read(1, 47, 1), 1);
  EXPECT_EQ(read(2, 0, 1), 0);
}

TEST_F(CacheFileTest, AChunkLeavesOutWhatItsHeaderCannotList) {
  constexpr uint32_t kMostChunkRuns = 135;
  std::vector<Fetched> pieces;
  for (uint32_t run = 0; run <= kMostChunkRuns; ++run) pieces.push_back(piece(1, 2 * run, 1));
  world.run(host, file->store(Chunk::of(pieces, {}, true)));
  reopen();
  EXPECT_EQ(read(1, 2 * (kMostChunkRuns - 1), 1), 1);
  EXPECT_EQ(read(1, 2 * kMostChunkRuns, 1), 0);
}

TEST_F(CacheFileTest, AChunkHoldsPackedBlocksUntilItsBytesRunOut) {
  world.run(host, file->store(Chunk::of({piece(kPacked, 0, 1024)}, {}, true)));
  reopen();
  const uint32_t held = read(kPacked, 0, 1024);
  EXPECT_GT(held, 480);
  EXPECT_LT(held, 560);
  for (uint32_t slot = 0; slot < held; ++slot) {
    ASSERT_EQ(read(kPacked, slot, 3), std::min(3U, held - slot));
  }
}

TEST_F(CacheFileTest, NeverGivesADamagedBlock) {
  for (uint32_t segment = 0; segment < 7; ++segment) store(segment);
  EXPECT_FALSE(file->has_room());
  drive.flip_bit(kChunkBytes + 5 * kBlockBytes + 9);
  drive.flip_bit(2 * kBlockBytes + 70);
  reopen();
  ASSERT_EQ(read(0, 0, 8), 0);
  ASSERT_EQ(read(1, 0, 8), 0);
  EXPECT_EQ(read(2, 0, 8), 8);
  while (file->has_condemned()) world.run(host, file->erase_condemned());
  store(0);
  store(1);
  EXPECT_EQ(read(0, 0, 8) + read(1, 0, 8), 16);
}

TEST_F(CacheFileTest, IsLeftAloneWhileItIsSlow) {
  store(1);
  drive.read_latency = {5s, 5s};
  const Duration start = world.now();
  EXPECT_EQ(read(1, 0, 8), 0);
  EXPECT_LT(world.now() - start, 20ms);
  EXPECT_FALSE(file->holds(place(1)));
  drive.read_latency = {100us, 100us};
  world.run_for(1s);
  EXPECT_TRUE(file->holds(place(1)));
}

TEST_F(CacheFileTest, ErasesWhatLiesBeyondASizeThatWasLowered) {
  for (const uint32_t segment : {1, 2, 3}) store(segment);
  ASSERT_FALSE(drive.peek(3 * kMiB, kBlockBytes) == Bytes::zeros(kBlockBytes));
  file.reset();
  file = world.run(host, CacheFile::open(host.env(), "cache", 2 * kMiB));
  while (file->has_condemned()) world.run(host, file->erase_condemned());
  EXPECT_TRUE(drive.peek(2 * kMiB, 2 * kMiB) == Bytes::zeros(2 * kMiB));
  EXPECT_EQ(read(1, 0, 1), 1);
  EXPECT_FALSE(file->has_room());
}

TEST_F(CacheFileTest, RefusesAFileThatHoldsSomethingElse) {
  file.reset();
  sim::Drive::Image other{.size = 8 * kMiB};
  other.blocks[0] = pool::content_of(1, 1);
  drive.restore(other);
  EXPECT_THROW(reopen(), Error);
  EXPECT_TRUE(drive.peek(0, kBlockBytes) == pool::content_of(1, 1));
}

class LibraryTest : public CacheFileTest {
 protected:
  LibraryTest() {
    put_cluster(7);
    pb::Image image;
    image.set_id(kImage);
    image.set_layer(1);
    put((images::records() / uint64_t{1}).text, image);
  }

  void put(const std::string& key, const google::protobuf::MessageLite& record) {
    pb::CommitRequest request;
    pb::Entry& entry = *request.add_puts();
    entry.set_key(key);
    entry.set_value(meta::encode_value(1, record));
    metadata.commit_now(request);
  }
  void put_cluster(uint64_t store_id) {
    pb::Cluster cluster;
    cluster.set_id(1);
    cluster.set_store_id(store_id);
    put(meta::cluster_key().text, cluster);
  }
  void start() {
    library.adopt(std::move(file));
    tasks.spawn(library.follow_records());
    world.run_for(1s);
  }
  Provenance present() const { return {mix(1, 7), metadata.revision(), kImage}; }

  static constexpr uint64_t kImage = 99;
  sim::MemoryStore metadata{world};
  sim::OpenHandshake handshake;
  rpc::Network network{host.env(), handshake};
  cluster::Directory directory;
  pool::Client client{network, directory, {host.env(), metadata}, 4 * kMiB};
  map::PageCache pages{host.env(), client, kMiB};
  map::Chains chains{pages};
  Library library{network, directory, {host.env(), metadata}, client, chains};
  TaskGroup tasks{host.env()};
};

TEST_F(LibraryTest, UsesNothingFromAnotherStoreALaterRevisionOrAnUnknownImage) {
  const Provenance now = present();
  store(kPacked, now);
  store(kPacked + 1, {now.store + 1, now.revision, now.image});
  store(kPacked + 2, {now.store, now.revision + 1, now.image});
  store(kPacked + 3, {now.store, now.revision, now.image + 1});
  start();
  EXPECT_TRUE(library.file->holds(place(kPacked)));
  for (const uint32_t later : {1, 2, 3}) EXPECT_FALSE(library.file->holds(place(kPacked + later)));
}

TEST_F(LibraryTest, PlainBlocksLeaveTheFile) {
  store(0, present());
  store(kPacked, present());
  start();
  world.run_for(15s);
  while (library.file->has_condemned()) world.run(host, library.file->erase_condemned());
  EXPECT_TRUE(drive.peek(kChunkBytes, kChunkBytes) == Bytes::zeros(kChunkBytes));
  EXPECT_TRUE(library.file->holds(place(kPacked)));
}

TEST_F(LibraryTest, EmptiesMemoryAndTheFileWhenTheStoreIsReplaced) {
  store(kPacked, present());
  client.cache().insert(place(0), piece(0, 0, 8).blocks);
  start();
  ASSERT_GT(library.file->held_bytes(), 0);
  ASSERT_GT(client.cache().held_bytes(), 0);
  put_cluster(8);
  world.run_for(15s);
  EXPECT_EQ(client.cache().held_bytes(), 0);
  EXPECT_EQ(library.file->held_bytes(), 0);
}

}  // namespace
}  // namespace millpond::cache
