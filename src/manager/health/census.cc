#include "manager/health/census.h"

#include <algorithm>

namespace millpond::manager {
namespace {

constexpr int kReuseFactor = 10;
constexpr Duration kWorthReusing = 50ms;

}  // namespace

void Census::Tally::add(const pb::Disk& disk) {
  if (disks++ == 0 || disk.name() < example) example = disk.name();
}

Census::Living Census::living() const {
  Living living;
  for (const pb::Node& node : context_.roster.records().nodes) {
    if (context_.liveness.node_up(node.boot())) living.first.insert(node.boot());
  }
  for (const auto& [name, host] : context_.roster.records().hosts) {
    if (context_.liveness.host_up(host.session())) living.second.insert(host.session());
  }
  return living;
}

Task<Census::Count> Census::take() {
  const Semaphore::Permit turn = co_await turn_.acquire();
  Living now_living = living();
  const Time began = context_.env().now();
  if (began < good_until_ && now_living == counted_among_) co_return count_;

  const auto& [boots, sessions] = now_living;
  const auto is_whole = [&](const pb::Epoch& epoch) {
    return std::ranges::all_of(epoch.members(),
                               [&](const pb::Member& each) { return boots.contains(each.boot()); });
  };
  Count count;
  meta::Reader reader(context_.meta);
  co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
    std::set<NodeId> members;
    for (const pb::Epoch& epoch : disk.epochs()) {
      for (const pb::Member& member : epoch.members()) members.insert(member.node());
    }
    for (const NodeId node : members) ++count.log_disks[node];
    if (!disk.loss().empty()) {
      count.lost.add(disk);
      if (count.lost.example == disk.name()) count.loss = disk.loss();
      return;
    }
    if (!std::ranges::all_of(disk.epochs(), is_whole)) count.exposed.add(disk);
    if (!disk.owner().empty() && !sessions.contains(disk.owner_session())) count.stranded.add(disk);
  });

  const Duration took = context_.env().now() - began;
  // Trouble is expected to pass, and somebody is waiting to hear that it has.
  const bool calm = count.exposed.disks + count.stranded.disks + count.lost.disks == 0 &&
                    std::ranges::none_of(context_.roster.records().nodes, &pb::Node::draining);
  good_until_ = took < kWorthReusing ? began : began + took * (calm ? kReuseFactor : 2);
  counted_among_ = std::move(now_living);
  co_return count_ = count;
}

}  // namespace millpond::manager
