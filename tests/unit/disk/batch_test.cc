#include "host/disk/batch.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "protocol/packing/piece.h"

namespace millpond::disk {
namespace {

constexpr uint64_t kDiskBlocks = 12;
constexpr uint64_t kDiskSectors = kDiskBlocks * kBlockBytes / kSectorBytes;
constexpr uint8_t kOldByte = 0xee;

std::vector<TailRecord> random_records() {
  std::vector<TailRecord> records;
  const Seq count = *rc::gen::inRange<Seq>(1, 30);
  for (Seq seq = 5; seq < 5 + count; ++seq) {
    const auto between = [](uint64_t from, uint64_t to) {
      return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(from, to));
    };
    const uint64_t first = between(0, kDiskSectors);
    const uint64_t sectors = between(1, std::min<uint64_t>(kDiskSectors - first, 30) + 1);
    TailRecord record{.range = {first * kSectorBytes, sectors * kSectorBytes, seq},
                      .zero = between(0, 4) == 0};
    if (between(0, 2) == 0)
      record.range = {between(0, kDiskBlocks) * kBlockBytes, kBlockBytes, seq};
    if (!record.zero) {
      record.data = Bytes::allocate(record.range.length);
      for (size_t i = 0; i < record.data.size(); ++i) {
        record.data.mutable_data()[i] = seq + i / kSectorBytes * 37;
      }
    }
    record.checksum = checksum(record.data);
    records.push_back(record);
  }
  return records;
}

const packing::Key kKey{{.owner = 7}, {1, 2, 3}};

// All but a few, as in the tail of a disk whose cluster has just been upgraded.
std::vector<TailRecord> packed(std::vector<TailRecord> records) {
  for (TailRecord& record : records) {
    if (record.zero || record.range.seq % 8 == 0) continue;
    record.data = packing::pack(kKey, record.range.offset, record.data, record.checksum)->pieces;
    record.checksum = log::data_checksum_of(record.data);
    record.is_packed = true;
  }
  return records;
}

Bytes unpacked(const pool::Block& block) {
  Bytes data = Bytes::allocate(kBlockBytes);
  packing::unpack(packing::Keys(kKey), block.tag, block.data, data.mutable_data());
  return data;
}

TEST(Batch, GivesTheDiskThatTheRecordsDo) {
  EXPECT_TRUE(rc::check([] {
    const std::vector<TailRecord> records = random_records();
    std::vector<uint8_t> model(kDiskBlocks * kBlockBytes, kOldByte);
    std::vector<uint8_t> disk = model;
    for (const TailRecord& record : records) {
      const Bytes data = record.zero ? Bytes::zeros(record.range.length) : record.data;
      std::memcpy(&model[record.range.offset], data.data(), data.size());
    }

    const Survivors survivors =
        find_survivors(*rc::gen::arbitrary<bool>() ? packed(records) : records);
    const Bytes old_block = Bytes::copy(ByteSpan(disk).first(kBlockBytes));
    const Batch batch =
        assemble(survivors, std::vector(survivors.partial_blocks.size(), Remains{old_block}), kKey);
    for (const map::Extent& extent : extents_of(batch, {pool::Address{}})) {
      for (uint64_t i = 0; i < extent.blocks.count; ++i) {
        const uint64_t block = extent.blocks.first + i;
        const pool::Block stored = extent.address ? batch.blocks.at(extent.address->slot + i)
                                                  : pool::Block{block, Bytes::zeros(kBlockBytes)};
        RC_ASSERT(stored.tag == block);
        RC_ASSERT(!extent.address || stored.checksum == checksum(stored.data));
        const Bytes data = extent.address ? unpacked(stored) : stored.data;
        std::memcpy(&disk[block * kBlockBytes], data.data(), kBlockBytes);
      }
    }
    RC_ASSERT(disk == model);
    for (const auto& [index, block] : batch.cacheable) {
      RC_ASSERT(block.tag == batch.blocks.at(index).tag);
      RC_ASSERT(block.data == Bytes::copy(ByteSpan(&model[block.tag * kBlockBytes], kBlockBytes)));
    }
  }));
}

// What a node makes of a block's source.
Bytes pieced_together(const std::vector<TailRecord>& records, const Batch& batch, uint64_t block,
                      pool::Source source) {
  const auto piece_of = [&](uint32_t number) {
    const pool::LoggedRecord& logged = batch.records.at(number);
    const TailRecord& record = records.at(logged.seq - records.front().range.seq);
    const size_t index = block - record.range.offset / kBlockBytes;
    return record.data.slice(std::accumulate(logged.sizes.data(), &logged.sizes.at(index), 0U),
                             logged.sizes.at(index));
  };
  return flatten({piece_of(source.record), source.second ? piece_of(*source.second) : Bytes()});
}

TEST(Batch, NamesABlockOnlyByRecordsThatGiveAllOfIt) {
  size_t pairs = 0;
  EXPECT_TRUE(rc::check([&] {
    const std::vector<TailRecord> records = packed(random_records());
    const Survivors survivors = find_survivors(records);
    std::vector<Remains> bases;
    bases.reserve(survivors.partial_blocks.size());
    for (const uint64_t block : survivors.partial_blocks) {
      bases.push_back({Bytes::copy(std::vector<uint8_t>(kBlockBytes, block % 2 * kOldByte))});
    }
    const Batch batch = assemble(survivors, bases, kKey);
    for (const pool::Block& block : batch.blocks) {
      if (!block.source) continue;
      pairs += block.source->second.has_value();
      RC_ASSERT(block.data == pieced_together(records, batch, block.tag, *block.source));
    }
  }));
  EXPECT_GT(pairs, 0);
}

TEST(Batch, NoticesABitThatHasFlippedInMemory) {
  EXPECT_TRUE(rc::check([] {
    std::vector<TailRecord> records = packed(random_records());
    Bytes& data = records.back().data;
    RC_PRE(!data.empty());
    data.mutable_data()[*rc::gen::inRange<size_t>(0, data.size())] ^= 4;
    const Survivors survivors = find_survivors(records);
    const std::vector bases(survivors.partial_blocks.size(), Remains{Bytes::zeros(kBlockBytes)});
    RC_ASSERT_THROWS_AS(assemble(survivors, bases, kKey), Error);
  }));
}

TEST(Batch, PacksAnewTwoPiecesThatWouldPassForAPlainBlock) {
  std::mt19937 dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same case each time
  Bytes data = Bytes::allocate(kBlockBytes);
  std::generate_n(data.mutable_data(), data.size(), dice);
  std::vector<TailRecord> halves;
  for (size_t zeros = 0;
       halves.empty() || halves[0].data.size() + halves[1].data.size() != kBlockBytes; ++zeros) {
    ASSERT_LT(zeros, 2048);
    data.mutable_data()[zeros] = 0;
    const Bytes first = data.slice(0, 512);
    const Bytes second = data.slice(512);
    halves = packed({{.range = {0, 512, 1}, .checksum = checksum(first), .data = first},
                     {.range = {512, 3584, 2}, .checksum = checksum(second), .data = second}});
  }
  const pool::Block block = assemble(find_survivors(halves), {}, kKey).blocks.at(0);
  ASSERT_TRUE(pool::is_packed(block.data));
  EXPECT_TRUE(unpacked(block) == data);
}

TEST(Batch, PacksAPatchThatHasOnlyAZeroing) {
  const Survivors survivors = find_survivors({{.range = {0, kSectorBytes, 1}, .zero = true}});
  const Remains unread{.data = Bytes::zeros(kBlockBytes), .is_unread = true};
  EXPECT_TRUE(packing::holds_zeros(assemble(survivors, {unread}, kKey).blocks.at(0).data));
}

TEST(Batch, CopiesNoWholeBlockUnlessTheDiskReadsWhatItWrites) {
  const Bytes data = Bytes::copy(std::vector(kBlockBytes, kOldByte));
  Survivors survivors = find_survivors(
      packed({{.range = {0, kBlockBytes, 1}, .checksum = checksum(data), .data = data}}));
  for (const bool are_read_back : {false, true}) {
    survivors.are_read_back = are_read_back;
    const Batch batch = assemble(survivors, {}, kKey);
    EXPECT_EQ(batch.cacheable.size(), are_read_back ? 1 : 0);
    EXPECT_EQ(batch.own_bytes, are_read_back ? kBlockBytes : 0);
  }
}

TEST(Batch, FillsItsSegmentsInTheLogsOrderAndKeepsNeighboursTogether) {
  const Bytes data = Bytes::copy(std::vector(kBlockBytes, kOldByte));
  std::vector<TailRecord> records;
  const auto write = [&](uint64_t block) {
    const Bytes piece = packing::pack(kKey, block * kBlockBytes, data, checksum(data))->pieces;
    records.push_back({.range = {block * kBlockBytes, kBlockBytes, records.size() + 1},
                       .is_packed = true,
                       .checksum = log::data_checksum_of(piece),
                       .data = piece});
  };
  for (uint64_t i = 0; i < 2000; ++i) write(10'000 - 2 * i);
  write(10'001);
  Batch batch = assemble(find_survivors(records), {}, kKey);
  const std::vector<std::vector<pool::Block>> segments = take_segments(batch);
  ASSERT_EQ(segments.size(), 2);
  EXPECT_EQ(segments[0][0].tag, 10'000);
  EXPECT_EQ(segments[0][1].tag, 10'001);
  EXPECT_EQ(segments[0][2].tag, 9998);
  const map::Extents extents =
      extents_of(batch, {{.segment = {.counter = 0}}, {.segment = {.counter = 1}}});
  EXPECT_EQ(extents.size(), 2000);
  for (const auto& [blocks, address] : extents) {
    ASSERT_EQ(segments.at(address->segment.counter).at(address->slot).tag, blocks.first);
  }
}

TEST(Batch, AHugeZeroingIsOneExtent) {
  const Survivors survivors = find_survivors({{.range = {0, 16 * kTiB, 1}, .zero = true}});
  EXPECT_EQ(extents_of(assemble(survivors, {}, kKey), {}),
            (map::Extents{{{0, 16 * kTiB / kBlockBytes}, std::nullopt}}));
}

TEST(Overlay, NamesTheLastWriterOfEachSectorAsOldRecordsAreRemoved) {
  EXPECT_TRUE(rc::check([] {
    const std::vector<TailRecord> records = random_records();
    const size_t removed = *rc::gen::inRange<size_t>(0, records.size() + 1);
    Overlay overlay;
    for (const TailRecord& record : records) overlay.add(record.range);
    for (size_t i = 0; i < removed; ++i) overlay.remove(records[i].range);

    std::vector<Seq> model(kDiskSectors);
    std::vector<Seq> found(kDiskSectors);
    const auto paint = [](std::vector<Seq>& sectors, Piece piece) {
      std::fill_n(&sectors[piece.offset / kSectorBytes], piece.length / kSectorBytes, piece.seq);
    };
    for (size_t i = removed; i < records.size(); ++i) paint(model, records[i].range);
    const uint64_t split = *rc::gen::inRange<uint64_t>(1, kDiskSectors) * kSectorBytes;
    for (const Piece& piece : overlay.find(0, split)) paint(found, piece);
    for (const Piece& piece : overlay.find(split, kTiB)) paint(found, piece);
    RC_ASSERT(found == model);
  }));
}

}  // namespace
}  // namespace millpond::disk
