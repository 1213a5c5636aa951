#include "storage/pool/shard_links.h"

#include <spdlog/spdlog.h>

#include "runtime/base/probe.h"

namespace millpond::pool {
namespace {

// More than a node's restart accounts for.
constexpr uint32_t kFailuresToWarn = 12;
constexpr Duration kUnusedAfter = 1min;

}  // namespace

rpc::Caller* ShardLinks::find(const std::string& address, size_t lane, bool node_is_up) {
  auto found = links_.find(address);
  if (found == links_.end()) {
    forget_unused();
    found = links_.try_emplace(address).first;
  }
  Link& link = found->second.at(lane);
  if (link.connection && link.connection->is_open()) return link.connection.get();
  if (node_is_up && network_.env().now() >= link.next_dial) {
    link.next_dial = kNever;
    dials_.spawn(dial(address, link));
  }
  return nullptr;
}

Task<> ShardLinks::dial(std::string address, Link& link) {
  auto connection = co_await attempt(network_.connect(address));
  if (connection) {
    link = {.connection = std::move(*connection)};
  } else if (++link.failures == kFailuresToWarn) {
    probe("pool.shard_out_of_reach");
    spdlog::warn("reads from a node take a slower way, as if a firewall closed its ports: {}",
                 connection.error().what());
  }
  link.next_dial = network_.env().now() + link.backoff.next();
}

// A node's shards may have other ports each time that it starts.
void ShardLinks::forget_unused() {
  const auto is_unused = [horizon = network_.env().now() - kUnusedAfter](const Link& link) {
    return link.next_dial < horizon && !(link.connection && link.connection->is_open());
  };
  std::erase_if(links_,
                [&](const auto& each) { return std::ranges::all_of(each.second, is_unused); });
}

}  // namespace millpond::pool
