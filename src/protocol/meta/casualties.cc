#include "protocol/meta/casualties.h"

#include <fmt/ranges.h>

#include <map>
#include <ranges>
#include <set>

#include "protocol/meta/keys.h"
#include "protocol/meta/retry.h"

namespace millpond::meta {
namespace {

using Names = std::set<std::string>;

std::string some_of(const Names& names) {
  constexpr size_t kMostNamed = 16;
  std::string first = fmt::format("{}", fmt::join(names | std::views::take(kMostNamed), " "));
  if (names.size() <= kMostNamed) return first;
  return fmt::format("{} and {} more", first, names.size() - kMostNamed);
}

// Of the disk's cuts. One that follows a detour has no writes, and may lie on a sound layer.
Task<std::set<LayerId>> short_layers(Reader& reader, const pb::Disk& disk, Seq mark) {
  std::set<LayerId> layers;
  for (Seq before = mark; const pb::Cut& cut : disk.cuts()) {
    if (cut.through() <= mark) continue;
    const auto layer = co_await reader.get(meta::layers() / cut.layer());
    if (cut.through() > before || (layer && layers.contains(layer->record.parent()))) {
      layers.insert(cut.layer());
    }
    before = cut.through();
  }
  co_return layers;
}

Task<> add_descendants(Reader& reader, std::set<LayerId>& layers) {
  std::map<LayerId, std::vector<LayerId>> children;
  co_await reader.scan<pb::Layer>(meta::layers(), [&](const pb::Layer& layer) {
    children[layer.parent()].push_back(layer.id());
  });
  for (std::vector due(layers.begin(), layers.end()); !due.empty();) {
    const LayerId parent = due.back();
    due.pop_back();
    for (const LayerId child : children[parent]) {
      if (layers.insert(child).second) due.push_back(child);
    }
  }
}

Task<std::optional<pb::Casualties>> ask_manager(Client meta, pb::CasualtiesQuery query) {
  for (Retry retry(meta, Urgency::kUrgent);;) {
    auto found = co_await attempt(meta.store.find_casualties(query));
    if (found) co_return std::move(*found);
    co_await retry.after(found.error());
  }
}

}  // namespace

Task<std::string> lost_snapshots(Client meta, pb::Disk disk, Seq mark) {
  Reader reader(meta, Urgency::kUrgent);
  const std::set<LayerId> layers = co_await short_layers(reader, disk, mark);
  if (layers.empty()) co_return "";
  Names names;
  for (const auto& [snapshot, revision] : co_await reader.list(snapshots(disk.id()))) {
    if (layers.contains(snapshot.layer())) names.insert(disk.name() + "@" + snapshot.name());
  }
  // appender::Loss would take a number at the end for a record's.
  co_return names.empty() ? "" : fmt::format("; {} cannot be read without them", some_of(names));
}

Task<std::string> casualties_to_remove(Client meta, pb::Disk disk, Seq mark) {
  pb::CasualtiesQuery query;
  *query.mutable_disk() = disk;
  query.set_mark(mark);
  if (const auto found = co_await ask_manager(meta, std::move(query))) co_return found->advice();
  Reader reader = Reader::certain(meta, Urgency::kUrgent);
  std::set<LayerId> layers = co_await short_layers(reader, disk, mark);
  if (layers.empty()) co_return "";
  co_await add_descendants(reader, layers);

  std::map<DiskId, std::string> disks;
  Names clones;
  co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& other) {
    disks[other.id()] = other.name();
    if (other.id() != disk.id() && layers.contains(other.layer())) clones.insert(other.name());
  });
  Names snapshots;
  std::set<uint64_t> intents;
  std::map<uint64_t, Names> sound;  // by intent, which those of one instant share
  co_await reader.scan<pb::Snapshot>(all_snapshots(), [&](const pb::Snapshot& snapshot) {
    const bool is_lost = layers.contains(snapshot.layer());
    (is_lost ? snapshots : sound[snapshot.intent()])
        .insert(disks[snapshot.disk()] + "@" + snapshot.name());
    if (is_lost && snapshot.intent() != 0) intents.insert(snapshot.intent());
  });
  Names fellows;
  for (const uint64_t intent : intents) fellows.merge(sound[intent]);

  std::vector<std::string> steps;
  if (!snapshots.empty()) {
    steps.push_back(fmt::format("remove {} with `millpond snapshot rm`", some_of(snapshots)));
  }
  if (!clones.empty()) {
    steps.push_back(fmt::format("remove {} with `millpond disk rm`, or reset to another snapshot",
                                some_of(clones)));
  }
  if (steps.empty()) co_return "";
  std::string words = fmt::format(
      "Snapshots have lost writes too, so they and their clones cannot be kept. Bring back the "
      "missing nodes, or else first {}",
      fmt::join(steps, ", and "));
  if (!fellows.empty()) {
    words += fmt::format(". That leaves an incomplete group of one instant: {}", some_of(fellows));
  }
  co_return words;
}

}  // namespace millpond::meta
