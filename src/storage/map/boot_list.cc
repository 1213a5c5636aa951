#include "storage/map/boot_list.h"

#include <cstring>

#include "runtime/base/probe.h"

namespace millpond::map {

static_assert(kBootListBlocks.first + kBootListBlocks.count <= pool::kFirstPatch);

Bytes encode_boot_list(const BootList& list) {
  CHECK(list.size() <= kMostBootListRanges);
  Bytes bytes = Bytes::allocate(round_up(list.size() * sizeof(uint64_t), kBlockBytes));
  std::fill_n(bytes.mutable_data(), bytes.size(), 0);
  for (size_t i = 0; i < list.size(); ++i) {
    const auto& [blocks, age] = list[i];
    const uint64_t entry = blocks.first << 16 | uint64_t{age} << 8 | blocks.count;
    std::memcpy(bytes.mutable_data() + i * sizeof entry, &entry, sizeof entry);
  }
  return bytes;
}

BootList decode_boot_list(ByteSpan blocks) {
  BootList list;
  for (const uint64_t entry : load_all<uint64_t>(blocks)) {
    const BlockRange range{entry >> 16, entry & 0xff};
    if (range.count == 0 || range.count > BootRange::kMostBlocks) continue;
    if (range.end() > kBootListBlocks.first) continue;
    list.push_back({range, static_cast<uint8_t>(entry >> 8)});
  }
  return list;
}

Task<BootList> read_boot_list(pool::BlockSource& source, Extents extents, pool::Purpose purpose) {
  BootList list;
  for (const auto& [blocks, address] : extents) {
    if (!address) continue;
    const Result<Rope> data =
        co_await attempt(source.read(*address, blocks.count, blocks.first, purpose));
    if (data) {
      std::ranges::copy(decode_boot_list(flatten(*data)), std::back_inserter(list));
    } else {
      probe("map.boot_list_unreadable");
    }
  }
  co_return list;
}

}  // namespace millpond::map
