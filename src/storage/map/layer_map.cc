// Reading a map, and its root in the layer's record.
#include "storage/map/layer_map.h"

#include "runtime/io/task_group.h"
#include "storage/map/version.h"

namespace millpond::map {
namespace {

constexpr uint8_t kPlainRoot = 1;
// A program that knows no patches would read past them, so it must refuse the map.
constexpr uint8_t kPatchedRoot = 2;
// Longer ranges may hold too many extents to gather without a rest.
constexpr uint64_t kMaxBlocksAtOnce = 1024;
constexpr uint64_t kExtentsPerRange = 8192;

struct RootHeader {
  uint8_t version;
  uint8_t levels;
};
static_assert(sizeof(RootHeader) == 2);

void add_bytes(std::string& to, ByteSpan bytes) { to.append(bytes.begin(), bytes.end()); }

// Lays `found`, from the levels above, over `lower`.
void add_below(Extents& found, Extents lower) {
  if (lower.empty()) return;
  found = found.empty() ? std::move(lower) : overlay(lower, found);
}

void drop_zeros(Extents& extents) {
  std::erase_if(extents, [](const Extent& extent) { return !extent.address; });
}

}  // namespace

LayerMap::LayerMap(PageCache& pages, const pb::Layer& layer) {
  const auto version = std::make_shared<Version>(pages, layer.parent() != 0);
  version_ = version;
  version->data_blocks = layer.data_blocks();
  version->uncounted_blocks = layer.uncounted_blocks();
  if (layer.map().empty()) return;

  const auto bad = [&](std::string_view what) {
    return Error(Code::kDamaged, "the map of layer {:016x} has {}", layer.id(), what);
  };
  ByteSpan rest = bytes_in(layer.map());
  const auto header = load<RootHeader>(rest);
  if (header.version != kPlainRoot && header.version != kPatchedRoot) {
    throw bad("an unknown version");
  }
  if (header.levels == 0 || header.levels > kMaxLevels) throw bad("an impossible header");
  rest = rest.subspan(sizeof header);
  for (uint8_t i = 0; i < header.levels; ++i) {
    const auto cursor = load<uint64_t>(rest);
    if (cursor >= kAllBlocks.end()) throw bad("an impossible cursor");
    const auto top = std::make_shared<const Page>(rest.subspan(sizeof cursor), std::nullopt);
    rest = rest.subspan(sizeof cursor + top->encoded().size());
    version->levels.push_back({Tree(pages, top), cursor});
  }
  if (!rest.empty()) throw bad("bytes after its end");
}

void LayerMap::store_in(pb::Layer& layer) const {
  layer.set_data_blocks(version_->data_blocks);
  layer.set_uncounted_blocks(version_->uncounted_blocks);
  std::string& root = *layer.mutable_map();
  root.clear();
  if (version_->levels.empty()) return;
  add_bytes(root, bytes_of(RootHeader{has_patches() ? kPatchedRoot : kPlainRoot,
                                      static_cast<uint8_t>(version_->levels.size())}));
  for (const Level& level : version_->levels) {
    add_bytes(root, bytes_of(level.cursor));
    add_bytes(root, level.tree.top()->encoded());
  }
}

bool LayerMap::has_patches() const {
  return std::ranges::any_of(version_->levels, [](const Level& level) {
    return level.tree.top()->summary().extent.blocks.end() > pool::kFirstPatch;
  });
}

Extents LayerMap::bounds() const {
  Extents all;
  for (const Level& level : version_->levels) {
    for (const Row& row : rows_within({&level.tree.top(), 1}, kAllBlocks)) {
      add_below(all, {{row.extent.blocks, std::nullopt}});
    }
  }
  return all;
}

std::optional<Extents> LayerMap::try_lookup(BlockRange range) const {
  Extents found;
  if (!try_lookup(range, found)) return std::nullopt;
  return found;
}

bool LayerMap::try_lookup(BlockRange range, Extents& found) const {
  if (range.count > kMaxBlocksAtOnce) return false;
  for (const Level& level : version_->levels) {
    Extents lower;
    if (!level.tree.try_lookup(range, found.empty() ? found : lower)) return false;
    add_below(found, std::move(lower));
    if (!found.empty() && found.front().blocks == range) break;
  }
  if (!version_->has_parent) drop_zeros(found);
  return true;
}

Task<Extents> LayerMap::lookup(BlockRange range) const { return lookup(*this, range); }

Task<Extents> LayerMap::lookup(LayerMap map, BlockRange range) {
  if (std::optional<Extents> cached = map.try_lookup(range)) co_return std::move(*cached);

  // The levels are asked together, so that a cold lookup waits only as long as for the tallest.
  const Version& version = *map.version_;
  std::vector<Task<Extents>> lookups;
  lookups.reserve(version.levels.size());
  for (const Level& level : version.levels) lookups.push_back(level.tree.lookup(range));
  Extents found;
  for (Extents& lower : co_await gather(version.cache.env(), std::move(lookups))) {
    add_below(found, std::move(lower));
    if (version.cache.tired(found.size() / 4)) co_await version.cache.rest();
  }
  if (!version.has_parent) drop_zeros(found);
  co_return found;
}

Task<BlockRange> LayerMap::next_range(uint64_t first) const { return next_range(*this, first); }

Task<BlockRange> LayerMap::next_range(LayerMap map, uint64_t first) {
  uint64_t end = kAllBlocks.end();
  for (const Level& level : map.version_->levels) {
    end = std::min(end, co_await level.tree.reach(first, kExtentsPerRange));
  }
  co_return {first, end - first};
}

Task<std::vector<pool::Address>> LayerMap::pages() const { return pages(*this); }

Task<std::vector<pool::Address>> LayerMap::pages(LayerMap map) {
  std::vector<pool::Address> addresses;
  for (const Level& level : map.version_->levels) {
    for (const Row& row : co_await level.tree.pages()) addresses.push_back(*row.extent.address);
  }
  co_return addresses;
}

}  // namespace millpond::map
