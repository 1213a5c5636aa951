#include "manager/health/unusable_room.h"

#include <algorithm>

#include "manager/health/problems.h"
#include "protocol/pool/space.h"
#include "storage/admission/room.h"

namespace millpond::manager {
namespace {

pool::DomainRooms domain_sizes_in(const pb::ClusterView& view) {
  pool::DomainRooms sizes;
  for (const pb::NodeView* node : pool::takers_in(view)) {
    sizes[node->node().domain()] += node->pool_capacity_bytes();
  }
  return sizes;
}

// For guests, once the limit has followed the nodes.
uint64_t settled_capacity(pb::ClusterView& view) {
  const uint64_t present = view.pool_limit_bytes();
  if (present != 0) view.set_pool_limit_bytes(admission::next_pool_limit(view));
  const uint64_t capacity = admission::Room::of(view).value_or(admission::Room()).capacity;
  view.set_pool_limit_bytes(present);
  return capacity;
}

void grow_domain(pb::ClusterView& view, std::string_view domain, uint64_t from, uint64_t to) {
  const auto grown = [&](uint64_t bytes) -> uint64_t { return __uint128_t{bytes} * to / from; };
  for (pb::NodeView& node : *view.mutable_nodes()) {
    if (node.node().domain() != domain) continue;
    node.set_pool_capacity_bytes(grown(node.pool_capacity_bytes()));
    node.set_pool_size_bytes(grown(node.pool_size_bytes()));
  }
}

}  // namespace

std::string advice_on_drives(const pb::ClusterView& view) {
  const pool::DomainRooms by_name = domain_sizes_in(view);
  std::vector<std::pair<std::string_view, uint64_t>> sizes(by_name.begin(), by_name.end());
  std::ranges::stable_sort(sizes, {}, [](const auto& each) { return each.second; });
  pb::ClusterView trial = view;
  const uint64_t before = settled_capacity(trial);
  const bool keeps_room = admission::Room::of(view).value_or(admission::Room()).kept_back > 0;
  const std::string why = keeps_room ? ", since room is kept back to rebuild the largest" : "";
  std::vector<std::string> needy;
  // The smallest grow in turn, by the size of the very smallest. Equal pools differ a little.
  for (const auto& [domain, size] : sizes) {
    const uint64_t step = sizes.front().second;
    needy.emplace_back(domain);
    if (needy.size() == sizes.size()) break;
    grow_domain(trial, domain, size, size + step);
    if (settled_capacity(trial) < before + step / (uint64_t{2} * view.copies())) continue;
    std::ranges::sort(needy);
    return (needy.size() == 1 ? "add drives to " : "add drives to each of ") +
           names_text("failure domain", needy) + why;
  }
  return "add drives to every failure domain" + why;
}

UnusableRoom unusable_room_in(const pb::ClusterView& view) {
  const pool::DomainRooms sizes = domain_sizes_in(view);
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
