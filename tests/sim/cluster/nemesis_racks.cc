// Faults of a whole failure domain: its nodes, hosts, manager and member of etcd at one instant.
#include <spdlog/spdlog.h>

#include "runtime/base/probe.h"
#include "sim/cluster/nemesis.h"

namespace millpond::sim {

void lose_member_of_etcd(Stage& stage) {
  if (stage.random.chance(0.5)) return;
  const Duration election = stage.random.between(1s, 2s);
  spdlog::warn("fault: etcd has no leader for {} ms", election / 1ms);
  stage.cluster.store().leaderless_until = stage.world.now() + election;
}

RackCut::RackCut(Stage& stage, int rack) : wires_(stage.world.wires()) {
  spdlog::warn("fault: rack{} is cut off", rack);
  for (const Member* inside : stage.cluster.members_of_rack(rack)) {
    cuts_.emplace_back(&inside->process, &stage.cluster.store_process());
    for (const Member* other : stage.cluster.members()) {
      if (other->rack != rack) cuts_.emplace_back(&inside->process, &other->process);
    }
  }
  for (const auto& [inside, outside] : cuts_) wires_.cut(*inside, *outside);
  stage.host_stranded.notify_all();
}

void RackCut::heal() {
  for (const auto& [inside, outside] : cuts_) wires_.heal(*inside, *outside);
}

Task<> Nemesis::stop_rack() {
  std::vector<Member*> members =
      cluster_.members_of_rack(static_cast<int>(random_.below(stage_.plan.racks)));
  std::erase_if(members, [](const Member* member) { return member->struck; });
  probe("sim.rack_stopped");
  lose_member_of_etcd(stage_);
  return outage(members, random_.chance(0.5));
}

Task<> Nemesis::cut_off_rack() {
  const auto rack = static_cast<int>(random_.below(stage_.plan.racks));
  RackCut cut(stage_, rack);
  probe("sim.rack_cut_off");
  lose_member_of_etcd(stage_);
  co_await hold();
  spdlog::warn("fault over: rack{} rejoins", rack);
  cut.heal();
}

// New machines take its place, at once or after a while. Those of the hosts and the manager keep
// their names, since they store nothing.
Task<> Nemesis::lose_rack() {
  const Member* first = victim();
  if (first == nullptr) co_return;
  const int rack = first->rack;
  while (std::ranges::any_of(cluster_.members_of_rack(rack), [&](const Member* member) {
    return member->struck || (member != first && member->damaged);
  })) {
    if (stage_.calm) co_return;
    co_await stage_.idle(100ms);
  }
  spdlog::warn("fault: rack{} is lost for good", rack);
  probe("sim.rack_lost");
  std::vector<Member*> nodes;
  std::vector<Member*> others;
  for (Member* member : cluster_.members_of_rack(rack)) {
    (member->role == Role::kNode ? nodes : others).push_back(member);
  }
  for (Member* node : nodes) {
    node->damaged = node->retired = true;
    node->process.cut_power();
  }
  lose_member_of_etcd(stage_);
  co_await outage(others, true);
  for (size_t i = 0; i < nodes.size(); ++i) cluster_.add(Role::kNode, rack);
  for (Member* node : nodes) co_await remove_node(*node);
  co_await await_recovery(nodes);
}

}  // namespace millpond::sim
