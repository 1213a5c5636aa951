#include "manager/commands/lost_groups.h"

#include "manager/commands/pointers.h"
#include "manager/repair/check.h"
#include "manager/repair/picture.h"
#include "runtime/base/probe.h"
#include "runtime/io/backoff.h"

namespace millpond::manager {
namespace {

constexpr Duration kLeastWalkPause = 10s;
constexpr Duration kMostWalkPause = 1h;

}  // namespace

bool has_lost_group(const cluster::Directory& directory) {
  const repair::Picture picture(directory.view(), {});
  return std::ranges::any_of(picture.groups,
                             [&](const auto& group) { return picture.is_orphaned(group); });
}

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
