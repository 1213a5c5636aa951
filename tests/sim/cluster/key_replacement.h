// An operator who replaces the master key.
#pragma once

#include "protocol/cluster/level.h"
#include "protocol/meta/keys.h"
#include "sim/cluster/stage.h"

namespace millpond::sim {

// As `key replace` does on one manager's machine.
inline void give_second_master_key(Member& manager) {
  manager.former_master_key = true_master_key();
  manager.master_key = second_master_key();
}

// On one machine after another, during the chaos. The command refuses until an upgrade is over.
inline Task<> replace_master_key(Stage& stage) {
  const std::vector<Member*> managers = stage.cluster.members(Role::kManager);
  const meta::Prefix<pb::Cluster> record{meta::cluster_key().text};
  while (!stage.cluster.store().records(record).front().keystore().is_on_nodes()) {
    if (stage.calm) co_return;
    co_await stage.env.sleep(100ms);
  }
  for (Member* manager : managers) {
    co_await stage.idle(stage.plan.chaos / 2 / managers.size());
    give_second_master_key(*manager);
  }
}

}  // namespace millpond::sim
