#include "manager/commands/pointers.h"

#include "protocol/control/host_methods.h"
#include "storage/cleaner/rewrite.h"

namespace millpond::manager {
namespace {

constexpr size_t kDestagesAtOnce = 32;

Task<> map_pointers_of(Context& context, std::function<bool(DiskId)> is_wanted) {
  std::vector<Task<Result<>>> orders;
  meta::Reader reader = meta::Reader::certain(context.meta);
  co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
    if (disk.epochs().empty() || !is_wanted(disk.id())) return;
    pb::RefreshOrder order;
    order.set_disk(disk.id());
    orders.push_back(attempt(context.hosts.order(disk.owner(), control::kMapPointers, order)));
  });
  for (Result<>& done : co_await gather(context.env(), std::move(orders), kDestagesAtOnce)) {
    unwrap(std::move(done));
  }
}

}  // namespace

Task<> map_all_pointers(Context& context) {
  return map_pointers_of(context, [](DiskId) { return true; });
}

Task<> map_pointers_to(Context& context, std::set<pool::SegmentId> segments) {
  std::map<LayerId, pool::SegmentId> latest;
  for (const pool::SegmentId segment : segments) {
    if (segment.is_straight()) latest[segment.layer] = segment;
  }
  std::set<DiskId> disks;
  meta::Reader reader = meta::Reader::certain(context.meta);
  for (const auto& [id, segment] : latest) {
    const auto layer = co_await reader.get(meta::layers() / id);
    if (layer && !cleaner::is_final(layer->record, segment)) disks.insert(layer->record.disk());
  }
  if (disks.empty()) co_return;
  co_await map_pointers_of(context, [&](DiskId disk) { return disks.contains(disk); });
}

}  // namespace millpond::manager
