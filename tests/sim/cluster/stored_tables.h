// Where a pool keeps its segments' tables, so that a fault can aim at them.
#pragma once

#include "node/pool/table.h"
#include "sim/world/drive.h"

namespace millpond::sim {

struct StoredTable {
  poolstore::Form form;
  uint32_t slots = 0;
  uint64_t offset = 0;
  uint64_t bytes = 0;  // within the segment's first run
};

// Of the segments in the first page of the index.
inline std::vector<StoredTable> tables_in(const Drive& pool) {
  using poolstore::Entry;
  const Bytes sides = pool.peek(poolstore::index_block(0, 0) * kBlockBytes, 2 * kBlockBytes);
  std::vector<StoredTable> tables;
  for (uint64_t at = 0; at < kBlockBytes; at += sizeof(Entry)) {
    const Entry entry = std::ranges::max(
        {load<Entry>(sides, at), load<Entry>(sides, kBlockBytes + at)}, {}, &Entry::serial);
    const auto form = static_cast<poolstore::Form>(entry.form);
    const uint64_t bytes =
        std::min(table_bytes(form, entry.blocks), entry.run(0).count * kBlockBytes);
    if (bytes == 0 || entry.part != 0) continue;
    tables.push_back({form, entry.blocks, entry.run(0).first * kBlockBytes, bytes});
  }
  return tables;
}

}  // namespace millpond::sim
