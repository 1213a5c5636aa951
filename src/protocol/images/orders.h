// The orders by which many hosts warm one image.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "protocol/images/images.h"
#include "runtime/base/units.h"

namespace millpond::images {

// Each member connects to all the others, and the nodes send a boot set once for each squad.
inline constexpr size_t kLargestSquad = 16;

// One for each host, in their order. The squads are of even size.
inline std::vector<pb::WarmOrder> warm_orders(LayerId layer, std::span<const std::string> hosts,
                                              size_t largest_squad = kLargestSquad) {
  std::vector<pb::WarmOrder> orders;
  orders.reserve(hosts.size());
  const size_t squads = ceil_div(hosts.size(), largest_squad);
  for (size_t squad = 0; squad < squads; ++squad) {
    const size_t first = hosts.size() * squad / squads;
    const size_t end = hosts.size() * (squad + 1) / squads;
    for (size_t host = first; host < end; ++host) {
      pb::WarmOrder& order = orders.emplace_back();
      order.set_layer(layer);
      order.mutable_squad()->Add(&hosts[first], hosts.data() + end);
      order.set_place(host - first);
    }
  }
  return orders;
}

}  // namespace millpond::images
