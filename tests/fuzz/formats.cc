// The parsers that take plain bytes, each given arbitrary ones or a valid encoding with a few
// changes. A parser may throw an Error, and must do nothing worse.
#include "host/cache/chunk.h"
#include "input.h"
#include "protocol/keys/keystore.h"
#include "protocol/log/packing.h"
#include "protocol/log/protocol.h"
#include "protocol/meta/records.pb.h"
#include "protocol/meta/value.h"
#include "protocol/pool/reference.h"
#include "runtime/rpc/frame.h"
#include "storage/map/page.h"

namespace millpond::fuzz {
namespace {

Bytes near(Input& input, const Bytes& valid) {
  return input.rarely() ? input.bytes(2 * kBlockBytes) : input.mangle(valid);
}

void frame(Input& input) {
  const Bytes bytes =
      near(input, Bytes::copy(bytes_of(rpc::with_checksum({.kind = rpc::Kind::kCall}))));
  CHECK(rpc::decode_header(bytes).size <= rpc::kMaxMessageBytes);
}

void record(Input& input) {
  log::RecordHeader header{.disk = 1, .epoch = 1, .seq = 1, .length = kSectorBytes};
  if (input.ConsumeBool()) {
    header.kind = log::Kind::kPieces;
    header.packed_bytes = 1 + input.up_to(kSectorBytes - 1);
  }
  log::seal(header);
  Bytes bytes = near(input, flatten({Bytes::copy(bytes_of(header)), Bytes::zeros(kSectorBytes)}));
  const log::Record taken = log::take_record(bytes);
  CHECK(taken.data.size() == taken.header.data_bytes() && taken.data.size() <= log::kMaxDataBytes);
}

void packed(Input& input) {
  log::RecordHeader header{.disk = 1, .epoch = 1, .seq = 1, .length = kBlockBytes};
  log::seal(header);
  const log::Record taken = log::packed_record(
      near(input, flatten({Bytes::copy(bytes_of(header)), log::pack(Bytes::zeros(kBlockBytes))})));
  CHECK(taken.data.size() < taken.header.data_bytes());
}

void references(Input& input) {
  const pool::ByReference valid{
      .disk = 1,
      .records = {{1, 1, {1, 2}, {40, 4128}}, {1, 2, {3}, {600}}},
      .slots = {{pool::Source{0}, {}}, {}, {pool::Source{.record = 1, .second = 0}, {}}}};
  const pool::ByReference parsed =
      pool::decode_references(near(input, flatten(encode_references(valid))), 3);
  for (const auto& [source, block] : parsed.slots) {
    CHECK(source ? std::max(source->record, source->second.value_or(0)) < parsed.records.size()
                 : pool::is_stored_size(block.data.size()));
  }
}

void acks(Input& input) {
  log::decode_acks(near(input, log::encode_acks(std::vector<log::Ack>(2))));
}

void transfer(Input& input) {
  const Bytes bytes = near(input, pool::encode_transfer({.count = 1}));
  CHECK(pool::decode_transfer(bytes).count <= pool::kMaxSegmentBlocks);
}

void blocks(Input& input) {
  const auto count = static_cast<uint32_t>(input.up_to(2));
  pool::SealedBlocks valid(count);
  for (pool::SealedBlock& block : valid) {
    block.data = Bytes::zeros(input.ConsumeBool() ? kBlockBytes : input.up_to(20));
  }
  Rope message;
  pool::append_blocks(message, valid);
  const pool::SealedBlocks parsed = pool::decode_blocks(near(input, flatten(message)), count);
  CHECK(parsed.size() == count);
  for (const pool::SealedBlock& block : parsed) CHECK(pool::is_stored_size(block.data.size()));
}

void inventory(Input& input) { pool::decode_segments(std::string(input.bytes(256).text())); }

void value(Input& input) {
  pb::Disk disk;
  disk.set_name("disk");
  disk.add_epochs()->add_members()->set_boot("boot");
  pb::Entry entry;
  entry.set_value(std::string(near(input, Bytes::copy(meta::encode_value(1, disk))).text()));
  meta::decode_value(entry, disk);
}

void page(Input& input) {
  map::Rows rows;
  uint64_t block = 0;
  for (uint64_t count = 1 + input.up_to(20); count > 0; --count) {
    map::Extent extent{.blocks = {block + input.up_to(1000), 1 + input.up_to(8)}};
    if (input.ConsumeBool()) extent.address = {{1 + input.up_to(2), 1, 1}, 1, 0};
    block = extent.blocks.first + extent.blocks.count;
    rows.push_back(map::Row::of(extent));
  }
  const map::Page parsed(near(input, Bytes::copy(map::Page::encode(0, rows))),
                         pool::Address{{1, 1, 1}, 1, 0});
  // Whatever it accepts must be in order, or searches would go astray.
  block = 0;
  for (size_t i = 0; i < parsed.size(); ++i) {
    const map::BlockRange range = parsed.row(i).extent.blocks;
    CHECK(range.first >= block && range.count > 0);
    CHECK(parsed.overlapping(range) == std::pair(i, i + 1));
    block = range.first + range.count;
  }
}

void keystore(Input& input) {
  const std::string bytes(near(input, Bytes::copy(keys::first_keystore({}))).text());
  keys::unwrap_keys({}, bytes);
  keys::record_of(bytes);
}

void chunk(Input& input) {
  pool::SealedBlocks blocks(1 + input.up_to(4));
  for (pool::SealedBlock& block : blocks) block.data = Bytes::zeros(1 + input.up_to(kBlockBytes));
  Bytes block = cache::Chunk::of({{{}, join_blocks(blocks)}}, {}, true).header.encode();
  const Bytes start = near(input, Bytes::copy(block.slice(0, 256)));
  std::copy_n(start.data(), std::min(start.size(), block.size()), block.mutable_data());
  // Whatever it accepts must lie within a chunk.
  if (const auto header = cache::ChunkHeader::decode(block)) {
    header->extract(0, header->blocks(), 0, Bytes::zeros(cache::kChunkBytes));
  }
}

}  // namespace
}  // namespace millpond::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) try {
  using namespace millpond::fuzz;
  Input input(data, size);
  input.PickValueInArray({keystore, frame, record, packed, references, acks, transfer, blocks,
                          inventory, value, page, chunk})(input);
  return 0;
} catch (const millpond::Error&) {
  return 0;
}
