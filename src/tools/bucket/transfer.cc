#include "tools/bucket/transfer.h"

#include <absl/container/flat_hash_map.h>

#include "tools/bucket/parallel.h"

namespace millpond::bucket {
namespace {

constexpr uint64_t kMostInlineBytes = 128 * kKiB;
// To fetch this much in vain takes about as long as one more request.
constexpr uint64_t kBytesWorthARequest = 512 * kKiB;

Pack& add_pack(Layer& layer, const Extents& extents, bool is_inline) {
  Pack& pack = layer.packs.emplace_back();
  for (Extent each : extents) {
    each.pack = &pack;
    each.place = pack.bytes;
    pack.bytes += layer.extents.emplace_back(each).length;
  }
  if (is_inline) return pack;
  pack.id = layer.object.id;
  pack.round = layer.object.round;
  // A backup that is begun again must come to the same names.
  pack.number = pack.round == 0 ? layer.packs.size() : random_id();
  pack.name = pack_name(layer.object.series, pack.id, pack.round, pack.number);
  pack.key = layer.key.id;
  return pack;
}

// For an object whose put gave no ETag. One of another size is not the one that was put.
Listed listed_as(Store& store, const std::string& name, uint64_t size) {
  const std::vector<Listed> found = store.list(name);
  return {name, size, 0, found.empty() ? "" : found.front().etag};
}

}  // namespace

PackOpener Downloader::opener_for(const Pack& pack, bool is_last_use) {
  if (const std::lock_guard lock(mutex_); begun_.contains(&pack)) {
    return is_last_use ? std::move(begun_.extract(&pack).mapped()) : begun_.at(&pack);
  }
  const Bytes index = get_needed(store_, pack.name, Range{0, PackOpener::index_bytes(pack.bytes)});
  PackOpener opener(keys_.find(pack.key, pack.name), pack.name, pack.bytes, index);
  const std::lock_guard lock(mutex_);
  if (!is_last_use) begun_.emplace(&pack, opener);
  return opener;
}

void Downloader::read_pack(const Pack& pack, const std::vector<Wanted>& parts) {
  uint64_t low = pack.bytes;
  uint64_t high = 0;
  for (const Wanted& each : parts) {
    low = std::min(low, each.place);
    high = std::max(high, each.place + each.length);
  }
  const bool takes_all = pack.bytes - (high - low) <= kBytesWorthARequest;
  Bytes content = takes_all ? get_needed(store_, pack.name) : Bytes();
  const PackOpener opener =
      takes_all ? PackOpener(keys_.find(pack.key, pack.name), pack.name, pack.bytes, content)
                : opener_for(pack, high == pack.bytes);
  uint64_t start = 0;
  if (!takes_all) {
    const Range frames = opener.place_of(low / kFrameBytes, (high - 1) / kFrameBytes);
    content = get_needed(store_, pack.name, frames);
    start = frames.offset;
  }
  std::array<uint8_t, kFrameBytes> opened;
  size_t opened_frame = SIZE_MAX;
  for (auto [place, length, to] : parts) {
    while (length != 0) {
      const size_t frame = place / kFrameBytes;
      const uint64_t size = std::min(length, kFrameBytes - place % kFrameBytes);
      if (size == opener.data_bytes_of(frame)) {
        opener.open(frame, content, start, to);
      } else {
        if (frame != opened_frame) opener.open(frame, content, start, opened.data());
        opened_frame = frame;
        std::memcpy(to, opened.data() + place % kFrameBytes, size);
      }
      place += size;
      length -= size;
      to += size;
    }
  }
}

void Downloader::download(const Extents& extents, uint8_t* to, size_t threads) {
  std::vector<std::pair<const Pack*, std::vector<Wanted>>> reads;
  absl::flat_hash_map<const Pack*, size_t> last_reads;
  const auto is_far = [&](size_t read, uint64_t place) {
    const Wanted& last = reads[read].second.back();
    return place > last.place + last.length + kBytesWorthARequest;
  };
  for (const Extent& each : extents) {
    if (each.pack == nullptr) continue;
    if (each.pack->name.empty()) {
      std::memcpy(to, each.pack->data.data() + each.place, each.length);
    } else {
      size_t& read = last_reads.try_emplace(each.pack, reads.size()).first->second;
      if (read == reads.size() || is_far(read, each.place)) {
        read = reads.size();
        reads.push_back({each.pack, {}});
      }
      reads[read].second.push_back({each.place, each.length, to});
    }
    to += each.length;
  }
  in_parallel(reads.size(), threads,
              [&](size_t index) { read_pack(*reads[index].first, reads[index].second); });
}

bool needs_packs(uint64_t bytes) { return bytes > kMostInlineBytes; }

uint64_t store_layer(Catalog& catalog, Layer& layer, const Upload& upload) {
  Store& store = catalog.store;
  CHECK(layer.packs.empty());
  const bool is_inline = !needs_packs(data_bytes(upload.extents));
  const std::vector<Extents> runs = cut_up(upload.extents, kPackBytes);
  for (const Extents& run : runs) add_pack(layer, run, is_inline);
  std::ranges::sort(layer.extents, {}, &Extent::offset);

  std::atomic<uint64_t> stored_bytes = 0;
  in_parallel(runs.size(), upload.threads, [&](size_t index) {
    Pack& pack = layer.packs[index];
    const auto note = [&](const Listed& stored) {
      pack.stamp = stamp_of(stored);
      stored_bytes += stored.size;
    };
    const bool is_there = upload.present && upload.present->contains(pack.name);
    if (is_there && !fault_in([&] { catalog.read(pack); })) {
      return note(upload.present->at(pack.name));
    }
    Bytes content = Bytes::allocate(pack.bytes);
    upload.read(runs[index], content.mutable_data());
    if (is_inline) {
      pack.data = content;
      return;
    }
    content = seal_pack(layer.key, pack.name, content);
    if (is_there) store.put(pack.name, content);
    const auto etag = is_there ? std::nullopt : store.create(pack.name, content);
    note(etag ? Listed{pack.name, content.size(), 0, *etag}
              : listed_as(store, pack.name, content.size()));
  });

  const pb::BucketLayer encoded = encode(layer);
  layer.object.packs = encoded.packs_size();
  layer.object.name = layer_name(layer.object);
  const Bytes content = seal_message(layer.key, layer.object.name, encoded);
  if (upload.before_layer) upload.before_layer();
  if (upload.present) {
    store.put(layer.object.name, content);
  } else {
    store.create(layer.object.name, content);
  }
  return stored_bytes + content.size();
}

}  // namespace millpond::bucket
