#include <absl/container/flat_hash_set.h>

#include "tools/bucket/operations.h"
#include "tools/bucket/parallel.h"
#include "tools/bucket/sealing.h"
#include "tools/bucket/transfer.h"

namespace millpond::bucket {
namespace {

// A window is a stretch of the disk that is put together in memory. The more packs it draws on, the
// larger it is, so that each request is worth making and the sink gets long writes.
constexpr uint64_t kWindowBytesForEachPack = 512 * kKiB;
constexpr uint64_t kMostWindowBytes = 64 * kMiB;
constexpr uint64_t kWindowBytesForEachThread = 16 * kMiB;

std::vector<Extents> changes_of(std::span<const SharedLayer> layers) {
  std::vector<Extents> lists;
  for (const SharedLayer& layer : layers) lists.push_back(layer->changes());
  return lists;
}

// Nothing unless one of `layers` remembers lying on that content.
std::optional<Extents> changes_since(std::span<const SharedLayer> layers, uint64_t identity) {
  for (size_t index = 0; index < layers.size(); ++index) {
    const std::vector<uint64_t>& bases = layers[index]->bases;
    const auto base = std::ranges::find(bases, identity);
    if (base == bases.end()) continue;
    std::vector<Extents> lists = changes_of(layers.first(index));
    lists.push_back(layers[index]->changes(base - bases.begin()));
    return overlay(std::move(lists));
  }
  return std::nullopt;
}

// Works out what to give. It holds the layers that its extents point into.
class ReadPlanner {
 public:
  ReadPlanner(Catalog& catalog, const View& view, const pb::PointName& point)
      : catalog_(catalog),
        view_(view),
        chain_(view.chain_of(catalog.require(point))),
        layers_{catalog.open(chain_.front())} {}

  uint64_t size() const { return layers_.front()->size; }

  Extents content() {
    std::vector<Extents> lists = changes_of(top(chain_.size()));
    lists.push_back({{0, UINT64_MAX}});
    return overlay(std::move(lists));
  }

  Extents difference(const pb::PointName& from) {
    if (layers_.front()->point.identity() == from.identity()) return {};
    if (auto changes = changes_since(top(1), from.identity())) return std::move(*changes);
    const std::optional<PointObject> record = catalog_.find(from);
    Chain other;
    // One that has lost a layer must not keep a standby from going on.
    if (!record || fault_in([&] { other = view_.chain_of(*record); })) {
      if (auto old = changes_since(top(chain_.size()), from.identity())) return std::move(*old);
      throw Error(Code::kNotFound, "the bucket has no {}", describe(from));
    }
    size_t own = chain_.size();
    for (; own != 0 && !other.empty() && chain_[own - 1].id == other.back().id; --own) {
      other.pop_back();
    }
    Extents changed = overlay(changes_of(top(own)));
    if (other.empty()) return changed;
    std::vector<Extents> either = changes_of(catalog_.open(other));
    either.push_back(std::move(changed));
    return intersect(content(), overlay(std::move(either)));
  }

 private:
  std::span<const SharedLayer> top(size_t count) {
    if (count > layers_.size()) {
      std::ranges::copy(catalog_.open(std::span(chain_).first(count).subspan(layers_.size())),
                        std::back_inserter(layers_));
    }
    return std::span(layers_).first(count);
  }

  Catalog& catalog_;
  const View& view_;
  Chain chain_;
  std::vector<SharedLayer> layers_;  // as many of them as have been needed
};

std::vector<Extents> windows_of(const Extents& extents) {
  std::vector<Extents> windows(1);
  absl::flat_hash_set<const Pack*> packs;
  uint64_t bytes = 0;
  for (const Extent& each : extents) {
    if (each.pack != nullptr) {
      const uint64_t enough = std::max(kPackBytes, packs.size() * kWindowBytesForEachPack);
      if (bytes + each.length > kMostWindowBytes ||
          (bytes >= enough && !packs.contains(each.pack))) {
        windows.emplace_back();
        packs.clear();
        bytes = 0;
      }
      packs.insert(each.pack);
      bytes += each.length;
    }
    windows.back().push_back(each);
  }
  return windows;
}

void give_window(Downloader& downloader, const Extents& window, const Sink& sink, size_t threads) {
  Bytes data = Bytes::allocate(data_bytes(window));
  downloader.download(window, data.mutable_data(), threads);
  struct Call {
    Change change;
    uint64_t place;  // in `data`
  };
  std::vector<Call> calls;
  uint64_t place = 0;
  for (const Extent& each : window) {
    const bool is_zeros = each.pack == nullptr;
    const uint64_t most = is_zeros ? UINT64_MAX : kMostCallbackBytes;
    for (uint64_t offset = each.offset; offset < each.end();) {
      const Change* last = calls.empty() ? nullptr : &calls.back().change;
      if (last == nullptr || last->is_zeros != is_zeros || last->length == most ||
          last->offset + last->length != offset) {
        calls.push_back({{offset, 0, is_zeros}, place});
      }
      const uint64_t length = std::min(each.end() - offset, most - calls.back().change.length);
      calls.back().change.length += length;
      offset += length;
      place += is_zeros ? 0 : length;
    }
  }
  in_parallel(calls.size(), threads, [&](size_t index) {
    const auto [offset, length, is_zeros] = calls[index].change;
    is_zeros ? sink.zero({offset, length})
             : sink.write(offset, data.slice(calls[index].place, length));
  });
}

// Moves `reached` on as it goes.
void give(Catalog& catalog, const Extents& extents, const Sink& sink, uint64_t& reached) {
  if (extents.empty()) return;
  const std::vector<Extents> windows = windows_of(extents);
  uint64_t largest = 1;
  for (const Extents& window : windows) largest = std::max(largest, data_bytes(window));
  const size_t threads = std::max(sink.threads, 1);
  const size_t at_once = std::clamp<size_t>(threads * kWindowBytesForEachThread / largest, 1,
                                            std::min(threads, windows.size()));
  Downloader downloader(catalog.store, catalog.keys);
  std::mutex mutex;
  std::vector<bool> is_given(windows.size());
  size_t first_open = 0;
  in_parallel(windows.size(), at_once, [&](size_t index) {
    give_window(downloader, windows[index], sink, threads / at_once);
    const std::lock_guard lock(mutex);
    is_given[index] = true;
    if (index != first_open) return;
    while (first_open < windows.size() && is_given[first_open]) ++first_open;
    reached = windows[first_open - 1].back().end();
    if (sink.reached) sink.reached(reached);
  });
}

}  // namespace

void read_point(Catalog& catalog, const pb::PointName& point,
                const std::optional<pb::PointName>& from, const Sink& sink) {
  uint64_t reached = sink.start;
  catalog.with_view([&](const View& view) {
    ReadPlanner planner(catalog, view, point);
    Extents extents = from ? planner.difference(*from) : planner.content();
    if (!from) std::erase_if(extents, [](const Extent& each) { return each.pack == nullptr; });
    if (reached >= planner.size()) return;
    extents = intersect(extents, {{reached, planner.size() - reached}});
    give(catalog, extents, sink, reached);
  });
}

}  // namespace millpond::bucket
