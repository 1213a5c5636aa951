#include <absl/container/flat_hash_map.h>

#include "tools/bucket/operations.h"
#include "tools/bucket/parallel.h"
#include "tools/bucket/transfer.h"

namespace millpond::bucket {

LayerObject merge_layers(Catalog& catalog, const Chain& run, uint64_t round, size_t threads,
                         std::atomic<uint64_t>& written_bytes) {
  constexpr size_t kMostBases = 1000;
  const std::vector<SharedLayer> layers = catalog.open(run);
  Layer merged;
  merged.object = run.front();
  merged.object.base = run.back().base;
  merged.object.round = round;
  merged.key = layers.front()->key;
  merged.point = layers.front()->point;
  merged.size = layers.front()->size;

  std::vector<Extents> lists;
  for (const SharedLayer& layer : layers) {
    for (Extent& each : lists.emplace_back(layer->changes())) {
      each.age = std::min(each.age + merged.bases.size(), kMostBases);
    }
    merged.bases.insert(merged.bases.end(), layer->bases.begin(), layer->bases.end());
    merged.bases.resize(std::min(merged.bases.size(), kMostBases));
  }
  const Extents extents = intersect(overlay(std::move(lists)), {{0, merged.size}});

  // A pack stays where it is while three quarters of it are in use, if that is the layer's folder.
  const std::string folder = "packs/" + folder_of(merged.object.series);
  absl::flat_hash_map<const Pack*, uint64_t> used;
  for (const Extent& each : extents) used[each.pack] += each.length;
  const auto stays = [&](const Pack* pack) {
    return pack == nullptr || (pack->name.starts_with(folder) && 4 * used[pack] >= 3 * pack->bytes);
  };
  Downloader downloader(catalog.store, catalog.keys);
  Upload moved{.threads = threads};
  moved.read = [&](const Extents& some, uint8_t* to) {
    downloader.download(some, to, kSmallRequestThreads / kUsualThreads);
  };
  for (const Extent& each : extents) {
    (stays(each.pack) ? merged.extents : moved.extents).push_back(each);
  }
  written_bytes += store_layer(catalog, merged, moved);
  return merged.object;
}

}  // namespace millpond::bucket
