#include "tools/offsite/snapshot_source.h"

#include "host/disk/fresh_view.h"
#include "host/disk/obstacles.h"
#include "runtime/io/backoff.h"
#include "storage/pool/unpacking.h"

namespace millpond::offsite {
namespace {

constexpr uint64_t kBlockCacheBytes = 4 * kMiB;
constexpr uint64_t kPageCacheBytes = 16 * kMiB;
// A long trim may cover any number of its base's extents.
constexpr uint64_t kMostBlocksLocated = kGiB / kBlockBytes;
// A guest would wait for as long as all nodes of a group are down.
constexpr Duration kPatienceWithNodes = 30s;

// Puts what `to`, which lies at `offset` on the disk, has of that block.
void unpack_block(const packing::Keys& keys, uint64_t block, ByteSpan stored, uint64_t offset,
                  std::span<uint8_t> to) {
  const uint64_t begin = std::max(block * kBlockBytes, offset);
  const uint64_t length = std::min((block + 1) * kBlockBytes, offset + to.size()) - begin;
  std::array<uint8_t, kBlockBytes> whole;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  if (pool::is_packed(stored)) {
    if (length == kBlockBytes) return packing::unpack(keys, block, stored, &to[begin - offset]);
    packing::unpack(keys, block, stored, whole.data());
    stored = whole;
  }
  std::ranges::copy(stored.subspan(begin % kBlockBytes, length), &to[begin - offset]);
}

map::Extents without_addresses(const map::Extents& extents) {
  map::Extents bare;
  for (const map::Extent& extent : extents) map::append(bare, {extent.blocks, std::nullopt});
  return bare;
}

// The blocks in `range` that may hold anything but zeros.
Task<map::Extents> find_data(const disk::LayerView& view, map::BlockRange range) {
  map::Extents patched = without_addresses(co_await view.locate_patches(range));
  for (map::Extent& patch : patched) patch.blocks = map::patched_by(patch.blocks);
  co_return map::overlay(without_addresses(co_await view.locate(range)), patched);
}

}  // namespace

void append(std::vector<bucket::Change>& changes, const bucket::Change& change) {
  if (change.length == 0) return;
  if (!changes.empty() && changes.back().is_zeros == change.is_zeros &&
      changes.back().offset + changes.back().length == change.offset) {
    changes.back().length += change.length;
  } else {
    changes.push_back(change);
  }
}

SourceTools::SourceTools(rpc::Network& network, cluster::Directory& directory, meta::Client client)
    : meta(client),
      pool(network, directory, meta, kBlockCacheBytes),
      pages(meta.env, pool, kPageCacheBytes, pool::Purpose::kUpkeep),
      chains(pages) {}

void PackedRanges::unpack(std::span<uint8_t> to) const {
  auto run = runs.begin();
  for (const Part& part : parts) {
    const std::span<uint8_t> place = to.first(part.range.length);
    to = to.subspan(place.size());
    const map::BlockRange blocks = disk::blocks_of(part.range.offset, place.size());
    if (map::count_data(part.extents) < blocks.count) std::ranges::fill(place, 0);
    for (const map::Extent& extent : part.extents) {
      for (uint32_t i = 0; i < run->count(); ++i) {
        unpack_block(keys, extent.blocks.first + i, run->block(i), part.range.offset, place);
      }
      if (!pool::is_intact(*extent.address, *run++)) {
        throw Error(Code::kUnavailable, "a block has changed in this machine's memory");
      }
    }
    for (auto patch = std::ranges::lower_bound(patches, blocks.first, {}, &disk::Patch::block);
         patch != patches.end() && patch->block < blocks.end(); ++patch) {
      patch->lay_over(place, part.range.offset);
    }
    uint8_t* next = place.data();
    for (const Bytes& piece : part.plain) next = std::copy_n(piece.data(), piece.size(), next);
  }
}

// Only a named layer keeps all its blocks, or one with the mark of a whole image.
Task<> SnapshotSource::require_whole(meta::Reader& reader, const pb::Snapshot& snapshot) const {
  if (snapshot.name().empty()) {
    const auto layer = co_await reader.get(meta::layers() / snapshot.layer());
    if (layer && layer->record.whole_size() != 0) co_return;
  } else {
    const auto found = co_await reader.get(meta::snapshots(snapshot.disk()) / snapshot.name());
    if (found && found->record.layer() == snapshot.layer()) co_return;
  }
  throw Error(Code::kNotFound, "{} has been removed",
              snapshot.layer() == snapshot_.layer() ? "the snapshot" : "its base");
}

Task<map::Chain> SnapshotSource::load(pb::Snapshot snapshot) {
  constexpr Duration kMostPause = 200ms;
  for (Backoff backoff(5ms, kMostPause);; co_await backoff.wait(tools_.meta.env)) {
    meta::Reader reader(tools_.meta);
    co_await require_whole(reader, snapshot);
    Result<map::Chain> chain = co_await attempt(tools_.chains.load(reader, snapshot.layer()));
    if (chain || (chain.error().code() != Code::kBusy && chain.error().code() != Code::kStale)) {
      co_return unwrap(std::move(chain));
    }
    if (backoff.pause() == kMostPause) co_await disk::require_no_obstacle(reader, snapshot.layer());
  }
}

Task<> SnapshotSource::reload(std::shared_ptr<const disk::LayerView> stale) {
  const Semaphore::Permit permit = co_await reloading_.acquire();
  if (view_ != stale) co_return;
  const uint64_t loads = stale ? stale->loads + 1 : 1;
  view_ = std::make_shared<const disk::LayerView>(std::nullopt, co_await load(snapshot_), loads);
}

// A layer below needs no name: it loses only blocks that the layers above it have entries for.
Task<map::Chain> SnapshotSource::chain_of(pb::Snapshot base, map::Chain own) {
  const map::Chain below = own.from(base.layer());
  if (base.layer() == 0 || below != map::Chain()) co_return below;
  co_return co_await load(base);
}

Task<uint64_t> SnapshotSource::distance_from(pb::Snapshot base) {
  const map::Chain own = view_->below;
  co_return own.distance_from(co_await chain_of(std::move(base), own));
}

struct SnapshotSource::Comparison {
  pb::Snapshot base;
  map::Chain chain{};
  uint64_t loads = 0;  // of the view with which `chain` was loaded
  uint64_t next_block = 0;
  std::vector<bucket::Change> changes{};
};

// It may throw at any point, and then goes on from `next_block`.
Task<> SnapshotSource::compare_next(Comparison& comparison, const disk::LayerView& view) {
  if (comparison.loads != view.loads) {
    comparison.chain = co_await chain_of(comparison.base, view.below);
    comparison.loads = view.loads;
  }
  uint64_t& next = comparison.next_block;
  const auto add_until = [&](uint64_t block, bool is_zeros) {
    if (block == next) return;
    const uint64_t offset = std::exchange(next, block) * kBlockBytes;
    const uint64_t end = std::min(block * kBlockBytes, snapshot_.size());
    append(comparison.changes, {offset, end - offset, is_zeros});
  };
  const map::BlockRange rest{next, ceil_div(snapshot_.size(), kBlockBytes) - next};
  const map::Chain::Difference difference = co_await view.below.compare(comparison.chain, rest);
  for (const map::Extent& changed : difference.blocks) {
    for (next = changed.blocks.first; next < changed.blocks.end();) {
      const map::BlockRange range = intersect(changed.blocks, {next, kMostBlocksLocated});
      for (const map::Extent& data : co_await find_data(view, range)) {
        add_until(data.blocks.first, true);
        add_until(data.blocks.end(), false);
      }
      add_until(range.end(), true);
    }
  }
  next = difference.end;
}

Task<std::vector<bucket::Change>> SnapshotSource::changes_since(pb::Snapshot base) {
  Comparison comparison{std::move(base)};
  while (comparison.next_block * kBlockBytes < snapshot_.size()) {
    co_await disk::with_fresh_view(tools_.meta.env, *this, [&](const disk::LayerView& view) {
      return compare_next(comparison, view);
    });
  }
  if (comparison.base.layer() == 0) {
    std::erase_if(comparison.changes, std::mem_fn(&bucket::Change::is_zeros));
  }
  co_return std::move(comparison.changes);
}

Task<PackedRanges> SnapshotSource::fetch_packed(const std::vector<bucket::Range>& ranges,
                                                const disk::LayerView& view) {
  PackedRanges packed;
  map::Extents all;
  map::Extents patch_entries;
  for (const bucket::Range& range : ranges) {
    const map::BlockRange blocks = disk::blocks_of(range.offset, range.length);
    map::Extents extents;
    if (!view.try_locate(blocks, extents)) extents = co_await view.locate(blocks);
    std::ranges::copy(extents, std::back_inserter(all));
    packed.parts.push_back({range, std::move(extents)});
    std::ranges::copy(co_await view.locate_patches(blocks), std::back_inserter(patch_entries));
  }
  packed.runs = co_await tools_.pool.fetch(disk::steps_of(all), pool::Purpose::kUpkeep);
  std::vector<packing::KeyName> names;
  for (size_t i = 0; i < all.size(); ++i) {
    pool::check_tags(*all[i].address, {packed.runs[i]}, all[i].blocks.first);
    std::ranges::copy(pool::keys_for(packed.runs[i]), std::back_inserter(names));
  }
  packed.keys = co_await tools_.pool.keys().get(std::move(names));
  packed.patches = co_await disk::fetch_patches(tools_.pool, std::move(patch_entries));
  std::ranges::sort(packed.patches, {}, &disk::Patch::block);
  co_return packed;
}

Task<PackedRanges> SnapshotSource::fetch_as_guest(const std::vector<bucket::Range>& ranges) {
  Env& env = tools_.meta.env;
  const auto read = [&](const disk::LayerView& view, uint64_t offset, uint64_t length) {
    return view.read(env, tools_.pool, offset, length);
  };
  PackedRanges packed;
  for (const bucket::Range& range : ranges) {
    Result<Rope> data = co_await attempt(
        with_timeout(env, kPatienceWithNodes,
                     disk::read_with_fresh_views(env, *this, range.offset, range.length, read)));
    if (!data) {
      throw Error(data.error().code(),
                  "the nodes do not give the snapshot's blocks at offset {}: {}", range.offset,
                  data.error().what());
    }
    packed.parts.push_back({.range = range, .plain = std::move(*data)});
  }
  co_return packed;
}

// A guest's read knows what to do about cleaning, damage and slow nodes.
Task<PackedRanges> SnapshotSource::fetch(std::vector<bucket::Range> ranges) {
  const std::shared_ptr<const disk::LayerView> view = view_;
  Result<PackedRanges> packed = co_await attempt(fetch_packed(ranges, *view));
  if (packed) co_return std::move(*packed);
  co_await reload(view);
  co_return co_await fetch_as_guest(ranges);
}

}  // namespace millpond::offsite
