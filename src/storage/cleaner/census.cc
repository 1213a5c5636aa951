#include "storage/cleaner/census.h"

#include <ranges>

#include "runtime/io/task_group.h"

namespace millpond::cleaner {
namespace {

constexpr size_t kInventoriesInFlight = 8;

Census::Layer* add_reader(Census& census, LayerId id) {
  const auto found = census.layers.find(id);
  if (found == census.layers.end()) return nullptr;
  ++found->second.readers;
  for (auto at = found; !std::exchange(at->second.in_use, true);) {
    const auto parent = census.layers.find(at->second.record.parent());
    if (parent == census.layers.end()) break;
    parent->second.children.push_back(at->first);
    at = parent;
  }
  return &found->second;
}

Task<> add_group(pool::Client& pool, GroupId group, Inventory& inventory) {
  const auto segments = co_await attempt(pool.inventory(group));
  if (!segments) co_return;
  inventory.segments.insert(inventory.segments.end(), segments->begin(), segments->end());
  inventory.answered.insert(group);
}

}  // namespace

Task<Census> take_census(meta::Client meta) {
  meta::Reader reader = meta::Reader::certain(meta);
  Census census;
  const auto cluster = co_await reader.get(meta::cluster_key());
  census.revision = reader.revision();
  census.deletion_stopped = !cluster || cluster->record.deletion_stopped();

  for (auto& [record, revision] : co_await reader.list(meta::layers())) {
    const LayerId id = record.id();
    const bool frozen = record.disk() == 0;
    census.layers[id] = {.record = std::move(record), .revision = revision, .can_clean = frozen};
  }
  for (const auto& snapshot : co_await reader.list(meta::all_snapshots())) {
    add_reader(census, snapshot.record.layer());
  }
  std::map<std::string, std::string> addresses;
  for (const auto& host : co_await reader.list(meta::hosts())) {
    addresses[host.record.name()] = host.record.address();
  }
  for (const auto& [disk, revision] : co_await reader.list(meta::disks())) {
    // The layer of a cut is an ancestor of the writable one, unless the disk is on a detour.
    LayerId above = disk.layer();
    for (const pb::Cut& cut : disk.cuts() | std::views::reverse) {
      const auto next = census.layers.find(std::exchange(above, cut.layer()));
      if (next != census.layers.end() && next->second.record.parent() != cut.layer()) {
        add_reader(census, cut.layer());
      }
    }
    if (Census::Layer* top = add_reader(census, disk.layer())) {
      top->owner = addresses[disk.owner()];
      top->can_clean = disk.cuts().empty() && top->owner.empty() == disk.owner().empty();
    }
  }
  co_return census;
}

Task<Inventory> take_inventory(Tools tools, const cluster::Directory& directory) {
  Inventory inventory;
  std::vector<Task<>> calls;
  for (const pb::GroupView& view : directory.view().groups()) {
    calls.push_back(add_group(tools.pool, view.group().id(), inventory));
  }
  co_await run_all(tools.meta.env, std::move(calls), kInventoriesInFlight);
  inventory.segments =
      co_await compute(tools.meta.env, [all = std::move(inventory.segments)]() mutable {
        std::ranges::sort(all);
        return std::move(all);
      });
  co_return inventory;
}

}  // namespace millpond::cleaner
