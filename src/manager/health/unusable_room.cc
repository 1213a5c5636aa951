#include "manager/health/unusable_room.h"

#include "protocol/pool/space.h"

namespace millpond::manager {

UnusableRoom unusable_room_in(const pb::ClusterView& view) {
  pool::DomainRooms sizes;
  for (const pb::NodeView* node : pool::takers_in(view)) {
    sizes[node->node().domain()] += node->pool_capacity_bytes();
  }
  const uint64_t one_copy = pool::placeable(sizes, view.copies()).value_or(UINT64_MAX);
  UnusableRoom unusable;
  for (const auto& [domain, size] : sizes) {
    if (size <= one_copy) continue;
    unusable.bytes += size - one_copy;
    unusable.domains.emplace_back(domain);
  }
  return unusable;
}

}  // namespace millpond::manager
