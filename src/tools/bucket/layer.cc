#include "tools/bucket/layer.h"

#include <absl/container/flat_hash_map.h>

#include "tools/bucket/sealing.h"

namespace millpond::bucket {

Extents Layer::changes(uint32_t oldest) const {
  Extents chosen;
  std::ranges::copy_if(extents, std::back_inserter(chosen),
                       [&](const Extent& each) { return each.age <= oldest; });
  chosen.push_back({size, UINT64_MAX - size});
  return chosen;
}

pb::BucketLayer encode(const Layer& layer) {
  pb::BucketLayer stored;
  stored.set_disk(layer.point.disk());
  stored.set_identity(layer.point.identity());
  stored.set_size(layer.size);
  stored.set_had_marker(layer.had_marker);
  stored.mutable_bases()->Add(layer.bases.begin(), layer.bases.end());
  const auto add_source = [&](const Pack& pack) {
    if (pack.name.empty()) {
      CHECK(stored.data().empty());
      stored.set_data(pack.data.data(), pack.data.size());
      return 1;
    }
    pb::BucketPack& entry = *stored.add_packs();
    entry.set_id(pack.id);
    entry.set_round(pack.round);
    entry.set_number(pack.number);
    entry.set_bytes(pack.bytes);
    entry.set_key(&pack.key, sizeof pack.key);
    entry.set_stamp(pack.stamp);
    return stored.packs_size() + 1;
  };
  absl::flat_hash_map<const Pack*, uint32_t> sources{{nullptr, 0}};
  uint64_t end = 0;
  for (const Extent& each : layer.extents) {
    const auto [source, is_new] = sources.try_emplace(each.pack);
    if (is_new) source->second = add_source(*each.pack);
    stored.add_gaps(each.offset - end);
    stored.add_lengths(each.length);
    stored.add_sources(source->second);
    stored.add_places(each.place);
    stored.add_ages(each.age);
    end = each.end();
  }
  return stored;
}

SharedLayer decode(const pb::BucketLayer& stored, const LayerObject& object, const DiskKey& key) {
  const auto require = [&](bool holds) {
    if (!holds) throw damaged_object(object.name);
  };
  const auto layer = std::make_shared<Layer>();
  layer->object = object;
  layer->key = key;
  layer->point.set_disk(stored.disk());
  layer->point.set_identity(stored.identity());
  layer->size = stored.size();
  layer->had_marker = stored.had_marker() || object.packs != 0;
  layer->bases.assign(stored.bases().begin(), stored.bases().end());
  layer->packs.push_back({.bytes = stored.data().size(), .data = Bytes::copy(stored.data())});
  for (const pb::BucketPack& each : stored.packs()) {
    require(each.bytes() != 0 && each.bytes() <= kPackBytes && each.key().size() == sizeof(KeyId));
    layer->packs.push_back({pack_name(object.series, each.id(), each.round(), each.number()),
                            each.id(), each.round(), each.number(), each.bytes(),
                            load<KeyId>(bytes_in(each.key())), each.stamp()});
  }
  const int count = stored.gaps_size();
  require(stored.size() <= INT64_MAX && stored.lengths_size() == count &&
          stored.sources_size() == count && stored.places_size() == count &&
          stored.ages_size() == count);
  const auto fits = [](uint64_t start, uint64_t length, uint64_t room) {
    return length != 0 && start <= room && length <= room - start;
  };
  layer->extents.reserve(count);
  uint64_t end = 0;
  for (int index = 0; index < count; ++index) {
    Extent extent{.offset = end + stored.gaps(index),
                  .length = stored.lengths(index),
                  .age = stored.ages(index)};
    require(fits(stored.gaps(index), extent.length, layer->size - end) &&
            stored.sources(index) <= layer->packs.size());
    if (stored.sources(index) != 0) {
      extent.pack = &layer->packs[stored.sources(index) - 1];
      require(fits(stored.places(index), extent.length, extent.pack->bytes));
      extent.place = stored.places(index);
    }
    end = layer->extents.emplace_back(extent).end();
  }
  return layer;
}

}  // namespace millpond::bucket
