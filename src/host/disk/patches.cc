#include "host/disk/patches.h"

#include <algorithm>

#include "protocol/meta/catalog.h"
#include "runtime/base/probe.h"

namespace millpond::disk {
namespace {

static_assert(meta::kMaxDiskBytes / kBlockBytes < pool::kFirstPatch);

// Under a longer change, or where a map cannot be read, patches are hidden without being looked
// for.
constexpr uint64_t kLongestSearch = 512;

// False if a tag is not that of its entry.
bool add_patches(const map::Extent& entry, const pool::SealedRuns& runs, Patches& patches) {
  uint64_t number = entry.blocks.first;
  for (const pool::SealedRun& run : runs) {
    for (uint32_t i = 0; i < run.count(); ++i, ++number) {
      const uint64_t tag = run.seal(i).tag();
      if (pool::block_of(tag) != number) return false;
      patches.push_back({pool::disk_block_of(tag), pool::lost_in(tag),
                         run.data.slice(i * kBlockBytes, kBlockBytes)});
    }
  }
  return true;
}

void add_checked(const map::Extent& entry, const pool::SealedRuns& runs, Patches& patches) {
  if (add_patches(entry, runs, patches)) return;
  throw Error(Code::kDamaged, "{} does not hold the patch of block {}",
              describe(entry.address->segment), map::patched_by(entry.blocks).first);
}

bool try_read_entry(pool::Client& pool, const map::Extent& entry, Patches& patches) {
  pool::SealedRuns runs;
  return pool.cache().find(*entry.address, entry.blocks.count, runs) == entry.blocks.count &&
         add_patches(entry, runs, patches);
}

}  // namespace

void Patch::lay_over(std::span<uint8_t> bytes, uint64_t offset) const {
  const uint64_t end = std::min((block + 1) * kBlockBytes, offset + bytes.size());
  for (uint64_t at = std::max(block * kBlockBytes, offset), next = 0; at < end; at = next) {
    next = std::min(round_up(at + 1, kSectorBytes), end);
    if ((lacking & pool::sectors_of(at, kSectorBytes)) != 0) continue;
    std::copy_n(data.data() + at % kBlockBytes, next - at, &bytes[at - offset]);
  }
}

bool try_read_patches(pool::Client& pool, const map::Extents& entries, Patches& patches) {
  return std::ranges::all_of(
      entries, [&](const map::Extent& entry) { return try_read_entry(pool, entry, patches); });
}

Task<Patches> read_patches(pool::Client& pool, map::Extents entries) {
  probe("disk.patch_read");
  const auto found = co_await pool.read_all(steps_of(entries));
  Patches patches;
  for (size_t i = 0; i < entries.size(); ++i) add_checked(entries[i], found[i], patches);
  co_return patches;
}

Task<Patches> fetch_patches(pool::Client& pool, map::Extents entries) {
  Patches patches;
  std::erase_if(entries,
                [&](const map::Extent& entry) { return try_read_entry(pool, entry, patches); });
  const auto found = co_await pool.fetch_unpacked(steps_of(entries), pool::Purpose::kDestage);
  for (size_t i = 0; i < entries.size(); ++i) add_checked(entries[i], {found[i]}, patches);
  co_return patches;
}

Bytes with_patches(const Rope& data, uint64_t offset, const Patches& patches) {
  Bytes copy = Bytes::allocate(total_size(data));
  uint8_t* to = copy.mutable_data();
  for (const Bytes& part : data) to = std::copy_n(part.data(), part.size(), to);
  for (const Patch& patch : patches) patch.lay_over({copy.mutable_data(), copy.size()}, offset);
  return copy;
}

Task<map::Extents> hide_patches(map::PageCache& pages, const LayerView& view,
                                map::Extents changes) {
  if (!view.has_patches()) co_return changes;
  map::Extents zeros;
  map::Extents found;
  for (const auto& [blocks, address] : changes) {
    if (blocks.first >= pool::kFirstPatch) break;
    const map::Extent any{map::patches_of(blocks), std::nullopt};
    if (blocks.count > kLongestSearch) {
      found = {any};
    } else if (!view.try_locate_patches(blocks, found)) {
      found = (co_await attempt(view.locate_patches(blocks))).value_or(map::Extents{any});
    }
    for (const map::Extent& patch : found) map::append(zeros, {patch.blocks, std::nullopt});
    if (pages.tired(8)) co_await pages.rest();
  }
  if (zeros.empty()) co_return changes;
  probe("disk.patch_hidden");
  co_return map::overlay(zeros, changes);
}

}  // namespace millpond::disk
