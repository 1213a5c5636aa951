// The orders by which many hosts warm one image.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "protocol/images/images.h"
#include "runtime/base/units.h"

namespace millpond::images {

// Each member connects to all the others, and the nodes send a boot set once for each swarm.
inline constexpr size_t kLargestSwarm = 16;

// One for each host, in their order. The swarms are of even size.
inline std::vector<pb::WarmOrder> warm_orders(LayerId layer, std::span<const std::string> hosts,
                                              size_t largest_swarm = kLargestSwarm) {
  std::vector<pb::WarmOrder> orders;
  orders.reserve(hosts.size());
  const size_t swarms = ceil_div(hosts.size(), largest_swarm);
  for (size_t swarm = 0; swarm < swarms; ++swarm) {
    const size_t first = hosts.size() * swarm / swarms;
    const size_t end = hosts.size() * (swarm + 1) / swarms;
    for (size_t host = first; host < end; ++host) {
      pb::WarmOrder& order = orders.emplace_back();
      order.set_layer(layer);
      order.mutable_swarm()->Add(&hosts[first], hosts.data() + end);
      order.set_place(host - first);
    }
  }
  return orders;
}

}  // namespace millpond::images
