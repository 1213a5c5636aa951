#include "manager/access/reads.h"

#include <algorithm>
#include <array>
#include <map>

#include "manager/access/grants.h"
#include "protocol/cluster/usage.h"
#include "protocol/meta/given.h"
#include "protocol/meta/readers.h"
#include "protocol/meta/receipts.h"
#include "protocol/meta/stopped_vms.h"

namespace millpond::access {
namespace {

// The starts of the keys that any host may list, and of those that it may read if it knows them.
constexpr auto kListed = std::to_array<std::string_view>({"node/", "image/", "disk/", "snapshot/"});
constexpr auto kKnown =
    std::to_array<std::string_view>({"cluster", "era", "lineage", "group/", "host/", "marks/",
                                     "name/", "layer/", "boot/", "tenant/",
                                     // To find out whether its own commit was applied.
                                     "ticket/", "temporary/", "audit/new/"});

bool is_within(const pb::KeyRange& range, std::string_view prefix) {
  return range.begin().starts_with(prefix) &&
         (range.end().empty() || range.end().starts_with(prefix));
}

// The key up to its `count`th slash.
std::string_view folder_of(std::string_view key, int count) {
  size_t end = 0;
  while (count-- > 0) {
    end = key.find('/', end) + 1;
    if (end == 0) return {};
  }
  return key.substr(0, end);
}

bool may_read(const HostCaller& host, const pb::KeyRange& range) {
  const auto has_it = std::bind_front(is_within, std::cref(range));
  if (std::ranges::any_of(kListed, has_it) || has_it(meta::owned_by(host.name()).text)) return true;
  if (is_own_pin(host, range.begin())) return has_it(folder_of(range.begin(), 3));
  if (range.begin() == (cluster::host_usages() / host.name()).text ||
      range.begin() == (meta::readers() / host.name()).text) {
    return range.end().empty();
  }
  const bool is_of_snapshot =
      has_it(meta::kReceipts) &&
      folder_of(range.begin(), 2).size() == folder_of(meta::receipt(0).text, 2).size();
  return range.end().empty() && (is_of_snapshot || std::ranges::any_of(kKnown, has_it));
}

// Its fate, what the logs may drop, why a clone's image is stuck in them, and whether it may boot.
pb::Disk public_part(const pb::Disk& disk) {
  pb::Disk part;
  part.set_withheld(true);
  part.set_id(disk.id());
  part.set_name(disk.name());
  part.set_removed(disk.removed());
  part.set_trashed(disk.trashed());
  part.set_term(disk.term());
  part.set_owner(disk.owner());
  part.set_owner_session(disk.owner_session());
  part.set_destaged(disk.destaged());
  *part.mutable_epochs() = disk.epochs();
  part.set_loss(disk.loss());
  *part.mutable_obstacle() = disk.obstacle();
  if (meta::awaits_reset(disk)) part.mutable_on_stop()->set_reset(true);
  return part;
}

// These two say which entries stay.
Task<std::vector<bool>> screen_disks(HostCaller& host, const pb::KeyRange& range,
                                     pb::RangeResult& result, Revision revision) {
  std::vector<bool> stay;
  for (pb::Entry& entry : *result.mutable_entries()) {
    pb::Disk disk;
    meta::decode_value(entry, disk);
    const bool is_given = co_await host.is_given(disk);
    const bool is_open = host.is_named_in(disk) || is_given;
    stay.push_back(is_open || range.end().empty());
    if (!range.end().empty()) continue;
    co_await grant_all(host, disk, revision);
    // A migration's destination makes sure of the keys before it owns the disk.
    if (is_given && disk.owner() != host.name()) {
      for (const LayerId layer : layers_of(disk)) host.connection.vouch({Kind::kChain, 0, layer});
    }
    if (!is_open) entry.set_value(meta::encode_value(meta::commit_of(entry), public_part(disk)));
  }
  co_return stay;
}

// Those of one disk are open to a host that knows the disk's id, but bring no keys with them.
Task<std::vector<bool>> screen_snapshots(HostCaller& host, const pb::KeyRange& range,
                                         const pb::RangeResult& result, Revision revision) {
  std::vector<bool> stay(result.entries_size(), true);
  const bool is_one = range.end().empty();
  const std::string_view folder = folder_of(range.begin(), 2);
  if (!is_one && !folder.empty() && is_within(range, folder)) co_return stay;

  std::vector<pb::Snapshot> snapshots(stay.size());
  std::map<DiskId, bool> given;
  std::vector<meta::Key<pb::Disk>> keys;
  for (int i = 0; i < result.entries_size(); ++i) {
    meta::decode_value(result.entries(i), snapshots[i]);
    if (given.emplace(snapshots[i].disk(), false).second)
      keys.push_back(meta::disks() / snapshots[i].disk());
  }
  meta::Reader reader = host.reader(revision);
  for (const auto& disk : co_await reader.get_all(std::move(keys))) {
    if (disk) given[disk->record.id()] = co_await host.is_given(disk->record);
  }
  for (size_t i = 0; i < snapshots.size(); ++i) {
    const bool is_given = given[snapshots[i].disk()] || meta::is_given(snapshots[i], host.name());
    if (is_one && is_given) host.connection.vouch({Kind::kChain, 0, snapshots[i].layer()});
    stay[i] = is_one || is_given;
  }
  co_return stay;
}

Task<> screen(HostCaller& host, const pb::KeyRange& range, pb::RangeResult& result,
              Revision revision) {
  if (result.entries().empty()) co_return;
  std::vector<bool> stay;
  if (is_within(range, meta::disks().text))
    stay = co_await screen_disks(host, range, result, revision);
  if (is_within(range, meta::all_snapshots().text))
    stay = co_await screen_snapshots(host, range, result, revision);
  if (std::ranges::count(stay, false) == 0) co_return;
  pb::RangeResult all;
  all.mutable_entries()->Swap(result.mutable_entries());
  for (int i = 0; i < all.entries_size(); ++i) {
    if (stay[i]) *result.add_entries() = std::move(*all.mutable_entries(i));
  }
}

}  // namespace

bool is_own_pin(const HostCaller& host, std::string_view key) {
  return key.starts_with(meta::pins().text) && folder_of(key, 3).ends_with("/" + host.name() + "/");
}

Task<pb::ReadReply> read_for(HostCaller& host, pb::ReadRequest request,
                             std::function<Task<pb::ReadReply>(pb::ReadRequest)> read) {
  for (const pb::KeyRange& range : request.ranges()) {
    if (!may_read(host, range)) host.require(false, fmt::format("read {:?}", range.begin()));
  }
  pb::ReadReply reply = co_await read(request);
  for (int i = 0; i < reply.results_size(); ++i) {
    pb::RangeResult& result = *reply.mutable_results(i);
    pb::KeyRange& range = *request.mutable_ranges(i);
    // A listing goes on from its last entry, so no page but the last may be empty.
    for (;;) {
      const std::string last =
          result.more() && !result.entries().empty() ? result.entries().rbegin()->key() : "";
      co_await screen(host, range, result, reply.revision());
      if (last.empty() || !result.entries().empty()) break;
      range.set_begin(last + '\0');
      pb::ReadRequest rest;
      *rest.add_ranges() = range;
      rest.set_revision(reply.revision());
      rest.set_cluster(request.cluster());
      result = (co_await read(std::move(rest))).results(0);
    }
  }
  co_return reply;
}

}  // namespace millpond::access
