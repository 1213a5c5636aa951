#include "manager/commands/lost_groups.h"

#include "manager/repair/check.h"
#include "manager/repair/picture.h"
#include "protocol/control/host_methods.h"
#include "runtime/base/probe.h"
#include "runtime/io/backoff.h"

namespace millpond::manager {
namespace {

constexpr Duration kLeastWalkPause = 10s;
constexpr Duration kMostWalkPause = 1h;
constexpr size_t kDestagesAtOnce = 32;

bool has_lost_group(const cluster::Directory& directory) {
  const repair::Picture picture(directory.view(), {});
  return std::ranges::any_of(picture.groups,
                             [&](const auto& group) { return picture.is_orphaned(group); });
}

// Throws if a disk is down, or cannot destage.
Task<> map_all_pointers(Context& context) {
  std::vector<Task<>> orders;
  meta::Reader reader = meta::Reader::certain(context.meta);
  co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
    if (disk.epochs().empty()) return;
    pb::RefreshOrder order;
    order.set_disk(disk.id());
    orders.push_back(context.hosts.order(disk.owner(), control::kMapPointers, order));
  });
  co_await run_all(context.env(), std::move(orders), kDestagesAtOnce);
}

}  // namespace

Task<> reuse_lost_groups_if_unnamed(Context& context) {
  if (!has_lost_group(context.overview.directory())) co_return;
  const pb::ClusterView before_walk = context.overview.directory().view();
  co_await map_all_pointers(context);
  if (!(co_await context.cleaner.check_maps({})).problems.empty()) co_return;
  probe("manager.lost_groups_reused");
  co_await repair::reuse_lost_groups(before_walk, context.meta);
}

Task<> reuse_lost_groups_unasked(Context& context, std::function<bool()> is_mine) {
  for (Backoff backoff(kLeastWalkPause, kMostWalkPause);;) {
    co_await backoff.wait(context.env());
    // Restored metadata may not know of all that the groups held.
    const bool trusted = !context.roster.records().cluster.deletion_stopped();
    if (is_mine() && trusted && has_lost_group(context.overview.directory())) {
      co_await attempt(reuse_lost_groups_if_unnamed(context));
    } else {
      backoff.reset();
    }
  }
}

}  // namespace millpond::manager
