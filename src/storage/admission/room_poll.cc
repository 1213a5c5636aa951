#include "storage/admission/room_poll.h"

#include "protocol/cluster/figures.h"
#include "protocol/cluster/methods.h"

namespace millpond::admission {
namespace {

constexpr Duration kViewsMissedAfter = 5s;
constexpr Duration kLeastPollGap = 1s;
constexpr Duration kPollGapPerHost = 10ms;
constexpr Duration kPollTimeout = 1s;

}  // namespace

RoomPoll::RoomPoll(rpc::Network& network, const cluster::Directory& directory, RoomLedger& ledger,
                   std::function<bool()> has_disks)
    : network_(network),
      directory_(directory),
      ledger_(ledger),
      has_disks_(std::move(has_disks)),
      tasks_(network.env()) {
  tasks_.spawn(run());
}

Task<> RoomPoll::run() {
  for (Env& env = network_.env();;) {
    co_await env.sleep(std::max(kLeastPollGap, kPollGapPerHost * directory_.view().hosts()));
    const bool is_shared = directory_.view().hosts() > 1;
    if (is_shared && has_disks_() && directory_.confirmed_at() < env.now() - kViewsMissedAfter) {
      co_await poll();
    }
  }
}

Task<> RoomPoll::poll() {
  probe("admission.polled_nodes");
  const Time asked = network_.env().now();
  pb::ClusterView view = directory_.view();
  uint64_t growth = 0;  // of all the pools
  std::vector<Task<>> calls;
  for (pb::NodeView& node : *view.mutable_nodes()) {
    if (node.up()) calls.push_back(refresh(node, growth));
  }
  co_await run_all(network_.env(), std::move(calls));
  view.set_stored_bytes(view.stored_bytes() + growth / view.copies());
  ledger_.note_poll(view, asked);
}

// A view also counts what a rebuild has been promised, so no pool is taken to have gained room.
Task<> RoomPoll::refresh(pb::NodeView& node, uint64_t& growth) {
  const auto ask = [this](const std::string& address) {
    return attempt(
        network_.peer(address, cluster::kQuietLane).call(cluster::kFigures, {}, kPollTimeout));
  };
  // In this order, what moves from the log to the pool is missed in neither.
  const Result<pb::Figures> log = co_await ask(node.node().log_address());
  const Result<pb::Figures> pool = co_await ask(node.node().pool_address());
  const NodeId id = node.node().id();
  node.set_up(log && pool && log->log().node() == id && pool->pool().node() == id);
  if (!node.up()) co_return;
  node.set_log_debt_bytes(log->log().debt_bytes());
  const uint64_t used = std::max(node.pool_used_bytes(), pool->pool().used_bytes());
  growth += used - node.pool_used_bytes();
  node.set_pool_used_bytes(used);
  node.set_pool_capacity_bytes(std::min(node.pool_capacity_bytes(), pool->pool().capacity_bytes()));
}

}  // namespace millpond::admission
