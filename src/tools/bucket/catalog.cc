#include "tools/bucket/catalog.h"

#include "tools/bucket/parallel.h"
#include "tools/bucket/sealing.h"

namespace millpond::bucket {

View::View(const Round& as_of, const std::vector<LayerObject>& listed) : round(as_of.number) {
  // One that does not count is better than none: the object that says it does may be lost.
  const auto rank = [&](const LayerObject& layer) {
    return std::pair(as_of.counts(layer.round), layer.round);
  };
  for (const LayerObject& each : listed) {
    LayerObject& chosen = layers.try_emplace(each.id, each).first->second;
    if (rank(each) > rank(chosen)) chosen = each;
  }
}

Chain View::chain_of(const PointObject& record) const {
  Chain chain;
  for (Id id = record.id; id != 0; id = chain.back().base) {
    const auto found = layers.find(id);
    if (found == layers.end()) throw missing_layer(id);
    if (chain.size() == layers.size()) throw damaged_object(found->second.name);
    chain.push_back(found->second);
  }
  return chain;
}

std::vector<PointObject> Catalog::records(const Selection& selection) {
  std::string stem = selection.tenant.empty() ? "" : selection.tenant + "/";
  if (!selection.disk.empty()) {
    if (!folder_of(selection.disk).starts_with(stem)) return {};
    stem = folder_of(selection.disk);
  }
  std::vector<PointObject> all = list_records(store, stem);
  if (selection.takes) {
    std::erase_if(all, [&](const PointObject& each) {
      return !each.is_whole() || !selection.takes(each.series);
    });
  }
  keys.expect_new_keys();
  return all;
}

std::optional<PointObject> Catalog::find(const pb::PointName& point) {
  std::vector<PointObject> all = list_records(store, stem_of(point));
  keys.expect_new_keys();
  std::erase_if(all, std::not_fn(&PointObject::is_whole));
  if (all.empty()) return std::nullopt;
  const auto sound = std::ranges::find_if(all, [&](const PointObject& each) {
    return all.size() == 1 || !fault_in([&] { require_whole(each); });
  });
  return sound == all.end() ? all.front() : *sound;
}

PointObject Catalog::require(const pb::PointName& point) {
  if (std::optional<PointObject> record = find(point)) return std::move(*record);
  throw Error(Code::kNotFound, "the bucket has no {}", describe(point));
}

std::shared_ptr<const void> Catalog::recall(const std::string& name) {
  const std::lock_guard lock(opened_mutex_);
  const auto found = opened_.find(name);
  return found == opened_.end() ? nullptr : found->second.object;
}

void Catalog::remember(const std::string& name, std::shared_ptr<const void> opened, size_t bytes) {
  constexpr size_t kMostBytes = 128 * kMiB;
  constexpr size_t kBytesBeside = 800;
  if (bytes > kMostBytes / 2) return;
  const std::lock_guard lock(opened_mutex_);
  // Passes go in the order of names, so the one before this is the last to be needed again.
  while (opened_bytes_ + bytes > kMostBytes) {
    const auto next = opened_.lower_bound(name);
    const auto victim = std::prev(next == opened_.begin() ? opened_.end() : next);
    opened_bytes_ -= victim->second.bytes;
    opened_.erase(victim);
  }
  bytes += kBytesBeside;
  if (opened_.try_emplace(name, std::move(opened), bytes).second) opened_bytes_ += bytes;
}

std::shared_ptr<const pb::RestorePoint> Catalog::open(const PointObject& record) {
  if (const auto known = recall(record.name); known && record.is_whole()) {
    return std::static_pointer_cast<const pb::RestorePoint>(known);
  }
  const std::optional<Bytes> content = store.get(record.name, {});
  if (!content || is_tombstone(*content)) return nullptr;
  const auto point = std::make_shared<pb::RestorePoint>();
  open_message(keys, record.name, *content, *point);
  remember(record.name, point, content->size());
  return point;
}

SharedLayer Catalog::open(const LayerObject& object) {
  if (const auto known = recall(object.name)) return std::static_pointer_cast<const Layer>(known);
  return read(object);
}

uint64_t Catalog::read(const Pack& pack) {
  const Bytes content = get_needed(store, pack.name);
  const PackOpener opener(keys.find(pack.key, pack.name), pack.name, pack.bytes, content);
  const size_t frames = ceil_div(pack.bytes, kFrameBytes);
  if (opener.place_of(0, frames - 1).end() != content.size()) throw damaged_object(pack.name);
  std::array<uint8_t, kFrameBytes> data;
  for (size_t frame = 0; frame < frames; ++frame) opener.open(frame, content, 0, data.data());
  return content.size();
}

void Catalog::examine(const std::string& object, const std::function<void()>& reading) {
  try {
    reading();
  } catch (const Error& error) {
    if (error.code() == Code::kDamaged) set_suspect(store, object, true);
    throw;
  }
}

SharedLayer Catalog::read(const LayerObject& object) {
  pb::BucketLayer stored;
  const DiskKey key = open_message(keys, object.name, get_needed(store, object.name), stored);
  SharedLayer layer = decode(stored, object, key);
  remember(object.name, layer,
           stored.data().size() + layer->extents.size() * sizeof(Extent) +
               layer->packs.size() * 2 * sizeof(Pack) + layer->bases.size() * sizeof(uint64_t));
  return layer;
}

std::vector<SharedLayer> Catalog::open(std::span<const LayerObject> objects) {
  std::vector<SharedLayer> layers(objects.size());
  in_parallel(objects.size(), kSmallRequestThreads,
              [&](size_t index) { layers[index] = open(objects[index]); });
  return layers;
}

std::shared_ptr<const View> Catalog::fresh_view() {
  const uint64_t too_early = listings_begun_;
  const std::lock_guard lock(view_mutex_);
  if (view_listing_ > too_early) return view_;
  const uint64_t listing = ++listings_begun_;
  // Every layer is true, so a reader can do without the round.
  Round round;
  fault_in([&] { round = latest_round(store); });
  view_ = std::make_shared<View>(round, list_layers(store));
  view_listing_ = listing;
  return view_;
}

void Catalog::with_view(const std::function<void(const View&)>& work) {
  std::unique_lock lock(view_mutex_);
  std::shared_ptr<const View> view = view_;
  lock.unlock();
  if (!view) view = fresh_view();
  for (bool is_repeat = false;; is_repeat = true) {
    try {
      return work(*view);
    } catch (const Error& error) {
      if (error.code() != Code::kDamaged) throw;
      const uint64_t round = view->round;
      view = fresh_view();
      if (is_repeat && view->round == round) throw;
    }
  }
}

void require_conditions(Store& store, const std::string& name, ByteSpan content) {
  for (int tries = 0; tries < 2; ++tries) {
    if (!store.create(name, content)) return;
  }
  throw Error(Code::kInvalid,
              "the bucket's server ignores If-None-Match on a put, without which two commands at "
              "once can destroy backups. Some do so only in a bucket with versioning");
}

std::optional<std::string> fault_in(const std::function<void()>& work) {
  try {
    work();
    return std::nullopt;
  } catch (const Error& error) {
    if (error.code() != Code::kDamaged && error.code() != Code::kNoKey) throw;
    return error.what();
  }
}

}  // namespace millpond::bucket
