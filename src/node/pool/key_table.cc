#include "node/pool/key_table.h"

#include <algorithm>

#include "node/pool/device.h"
#include "runtime/base/checksum.h"

namespace millpond::poolstore {
namespace {

struct KeyTableHeader {
  uint32_t bytes = 0;
  uint32_t checksum = 0;  // of those bytes
};

}  // namespace

KeyTableFile::KeyTableFile(Env& env, File& file, const Superblock& superblock)
    : env_(env),
      file_(file),
      offset_(index_block(superblock.index_pages - key_table_pages(superblock), 0) * kBlockBytes),
      side_bytes_(key_table_pages(superblock) * kBlockBytes) {}

size_t KeyTableFile::room() const {
  return (side_bytes_ - sizeof(KeyTableHeader)) / sizeof(keys::TableEntry);
}

Task<> KeyTableFile::load() {
  Result<> unread;
  for (const uint64_t side : {0, 1}) {
    const Result<Bytes> found =
        co_await patiently(env_, [&] { return file_.read(side_offset(side), side_bytes_); });
    if (!found) {
      unread = std::unexpected(found.error());
      continue;
    }
    const auto header = millpond::load<KeyTableHeader>(*found);
    if (header.bytes > side_bytes_ - sizeof header) continue;
    const Bytes entries = found->slice(sizeof header, header.bytes);
    if (checksum(entries) != header.checksum) continue;
    if (table_.merge(keys::Table::parse(entries))) sound_side_ = side;
  }
  if (table_.empty()) unwrap(unread);
  digest_ = table_.digest();
}

// A write may tear, so a side that is sound is written only once the other is.
Task<uint64_t> KeyTableFile::write_sides(const keys::Table& table, uint64_t bytes) {
  const KeyTableHeader header{static_cast<uint32_t>(table.bytes().size()),
                              checksum(bytes_in(table.bytes()))};
  Bytes image = Bytes::allocate_aligned(bytes);
  uint8_t* end = std::ranges::copy(bytes_of(header), image.mutable_data()).out;
  std::fill(std::ranges::copy(table.bytes(), end).out, image.mutable_data() + bytes, 0);
  uint64_t written = 0;
  for (const uint64_t side : {1 - sound_side_, sound_side_}) {
    const Result<Bytes> found = co_await attempt(file_.read(side_offset(side), bytes));
    const auto is_right = [&](uint64_t offset) {
      return found && found->slice(offset, kBlockBytes) == image.slice(offset, kBlockBytes);
    };
    uint64_t wrong = bytes;
    while (wrong > 0 && is_right(wrong - kBlockBytes)) wrong -= kBlockBytes;
    if (wrong > 0) {
      co_await file_.write(side_offset(side), image.slice(0, wrong), File::Durability::kOnReturn);
      ++written;
    }
    sound_side_ = side;
  }
  co_return written;
}

Task<uint64_t> KeyTableFile::audit() {
  is_sound_ = false;
  const uint64_t mended = co_await write_sides(table_, side_bytes_);
  is_sound_ = true;
  co_return mended;
}

// A table never gets shorter, so each covers the last.
Task<> KeyTableFile::merge(keys::Table entries) {
  if (!is_sound_) co_await audit();
  if (entries.empty()) co_return;
  entries.merge(table_);
  if (entries.entries().size() > room()) {
    throw Error(Code::kNoSpace, "its pool has room for the keys of only {} tenants", room());
  }
  is_sound_ = false;
  co_await write_sides(entries,
                       round_up(sizeof(KeyTableHeader) + entries.bytes().size(), kBlockBytes));
  is_sound_ = true;
  table_.merge(entries);
  digest_ = table_.digest();
}

}  // namespace millpond::poolstore
