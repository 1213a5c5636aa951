#include "manager/membership/pool_limit.h"

#include <spdlog/spdlog.h>

#include "protocol/meta/keys.h"
#include "runtime/base/wording.h"
#include "storage/admission/room.h"

namespace millpond::manager {
namespace {

Task<> change_pool_limit(meta::Client meta, uint64_t from, uint64_t to) {
  meta::Reader reader(meta);
  auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster || cluster->record.pool_limit_bytes() != from) co_return;
  cluster->record.set_pool_limit_bytes(to);
  meta::Transaction transaction(meta);
  transaction.expect(meta::cluster_key(), cluster->revision);
  transaction.put(meta::cluster_key(), cluster->record);
  if (!co_await transaction.commit()) co_return;
  spdlog::info("guests may fill {} of the pool",
               to == 0 ? "all" : human_size(to * cluster->record.copies()));
}

}  // namespace

uint64_t stored_bytes(const Roster::Records& records, const Liveness& liveness) {
  uint64_t total = 0;
  for (const auto& [group, revision] : records.groups) {
    // A member that is down, or has been, has missed deletions. It counts if no other can tell.
    std::pair<bool, uint64_t> best;
    for (const NodeId node : group.nodes()) {
      const auto found = liveness.last_pool_reports().find(node);
      if (found == liveness.last_pool_reports().end()) continue;
      const pb::PoolReport& report = found->second;
      const auto bytes = report.group_bytes().find(group.id());
      const bool is_current =
          std::ranges::count(group.boots(), report.boot()) > 0 && liveness.node_up(report.boot());
      best = std::max(best, {is_current, bytes == report.group_bytes().end() ? 0 : bytes->second});
    }
    total += best.second;
  }
  return total;
}

Task<> keep_pool_limit(meta::Client meta, Overview& overview, bool keeps_room,
                       std::function<bool()> is_mine) {
  for (;; co_await meta.env.sleep(500ms)) {
    const pb::ClusterView& view = overview.directory().view();
    if (!is_mine() || view.revision() == 0) continue;
    const uint64_t present = view.pool_limit_bytes();
    const uint64_t wanted = keeps_room ? admission::next_pool_limit(view) : 0;
    if (wanted != present) {
      std::ignore = co_await attempt(change_pool_limit(meta, present, wanted));
    }
  }
}

}  // namespace millpond::manager
