#include "storage/cleaner/contents.h"

namespace millpond::cleaner {
namespace {

// Heartbeats must not wait for all of them.
constexpr size_t kLayersAtOnce = 1000;

// Returns false if the census was begun afresh meanwhile.
template <class Item, class Visit>
Task<bool> walk_layers(Env& env, const Census& census, const std::map<LayerId, Item>& items,
                       Visit visit) {
  size_t count = 0;
  for (auto at = items.begin(); at != items.end() && census.revision != 0;) {
    const LayerId id = at->first;
    visit(id, (at++)->second);
    if (++count % kLayersAtOnce != 0) continue;
    co_await env.sleep(0ns);
    at = items.upper_bound(id);
  }
  co_return census.revision != 0;
}

}  // namespace

Task<std::optional<Contents>> count_contents(Env& env, const Census& census,
                                             const SegmentInventory& segment_inventory,
                                             const ImageLayout& images) {
  if (!segment_inventory.has_listed_all()) co_return std::nullopt;
  Contents contents;
  const auto add_layer = [&](LayerId id, const Census::Layer& layer) {
    if (!layer.in_use || layer.record.data_blocks() == 0) return;
    const SegmentInventory::Totals totals = segment_inventory.totals_of(layer.record);
    const uint64_t blocks = std::min(layer.record.data_blocks(), totals.contents.slots);
    uint64_t& part = images.is_of_image(id)     ? contents.images
                     : layer.record.disk() != 0 ? contents.desktops
                                                : contents.snapshots;
    part += Sample{totals.contents.slots, totals.bytes}.size_of(blocks);
    contents.uncompressed += blocks * kBlockBytes;
  };
  uint64_t stored = 0;
  const auto add_shelf = [&](LayerId /*id*/, const SegmentInventory::Shelf& shelf) {
    stored += shelf.bytes;
  };
  if (!co_await walk_layers(env, census, census.layers, add_layer)) co_return std::nullopt;
  if (!co_await walk_layers(env, census, segment_inventory.shelves(), add_shelf))
    co_return std::nullopt;
  contents.garbage = stored - std::min(stored, contents.live());
  co_return contents;
}

}  // namespace millpond::cleaner
