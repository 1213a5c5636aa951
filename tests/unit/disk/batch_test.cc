#include "host/disk/batch.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>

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

TEST(Batch, GivesTheDiskThatTheRecordsDo) {
  EXPECT_TRUE(rc::check([] {
    const std::vector<TailRecord> records = random_records();
    std::vector<uint8_t> model(kDiskBlocks * kBlockBytes, kOldByte);
    std::vector<uint8_t> disk = model;
    for (const TailRecord& record : records) {
      const Bytes data = record.zero ? Bytes::zeros(record.range.length) : record.data;
      std::memcpy(&model[record.range.offset], data.data(), data.size());
    }

    const Survivors survivors = find_survivors(records);
    const Bytes old_block = Bytes::copy(ByteSpan(disk).first(kBlockBytes));
    const Batch batch =
        assemble(survivors, std::vector(survivors.partial_blocks.size(), Remains{old_block}));
    for (const map::Extent& extent : extents_of(batch, {pool::Address{}})) {
      for (uint64_t i = 0; i < extent.blocks.count; ++i) {
        const uint64_t block = extent.blocks.first + i;
        const pool::Block stored = extent.address ? batch.blocks.at(extent.address->slot + i)
                                                  : pool::Block{block, Bytes::zeros(kBlockBytes)};
        RC_ASSERT(stored.tag == block);
        RC_ASSERT(!extent.address || stored.checksum == checksum(stored.data));
        std::memcpy(&disk[block * kBlockBytes], stored.data.data(), kBlockBytes);
      }
    }
    RC_ASSERT(disk == model);
  }));
}

// What a node makes of a block's source.
Bytes pieced_together(const std::vector<TailRecord>& records, const Batch& batch, uint64_t block,
                      pool::Source source) {
  std::vector<uint8_t> disk(kDiskBlocks * kBlockBytes);
  for (const uint32_t number : {source.record, source.second.value_or(source.record)}) {
    const TailRecord& record = records.at(batch.records.at(number).seq - records.front().range.seq);
    std::ranges::copy(ByteSpan(record.data), &disk[record.range.offset]);
  }
  return Bytes::copy(ByteSpan(disk).subspan(block * kBlockBytes, kBlockBytes));
}

TEST(Batch, NamesABlockOnlyByRecordsThatGiveAllOfIt) {
  size_t pairs = 0;
  EXPECT_TRUE(rc::check([&] {
    const std::vector<TailRecord> records = random_records();
    const Survivors survivors = find_survivors(records);
    std::vector<Remains> bases;
    bases.reserve(survivors.partial_blocks.size());
    for (const uint64_t block : survivors.partial_blocks) {
      bases.push_back({Bytes::copy(std::vector<uint8_t>(kBlockBytes, block % 2 * kOldByte))});
    }
    const Batch batch = assemble(survivors, bases);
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
    std::vector<TailRecord> records = random_records();
    Bytes& data = records.back().data;
    RC_PRE(!data.empty());
    data.mutable_data()[*rc::gen::inRange<size_t>(0, data.size())] ^= 4;
    const Survivors survivors = find_survivors(records);
    const std::vector bases(survivors.partial_blocks.size(), Remains{Bytes::zeros(kBlockBytes)});
    RC_ASSERT_THROWS_AS(assemble(survivors, bases), Error);
  }));
}

TEST(Batch, AHugeZeroingIsOneExtent) {
  const Survivors survivors = find_survivors({{.range = {0, 16 * kTiB, 1}, .zero = true}});
  EXPECT_EQ(extents_of(assemble(survivors, {}), {}),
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
