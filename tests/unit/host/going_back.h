// Taking a site's metadata back in time, which is allowed only once the nodes' copies are lost.
#pragma once

#include "protocol/cluster/serials.h"
#include "sim/cluster/stage.h"
#include "unit/old_backup.h"

namespace millpond::host {

// docs/dev/formats/history.md has the blocks' header.
inline void damage_copy_on(sim::Member& node, bool spare_last = false) {
  std::map<uint64_t, uint64_t> places;
  for (const auto& [number, block] : node.pool().save().blocks) {
    if (block.empty() || load<uint32_t>(block, 4) != 1) continue;
    const auto own = load<uint64_t>(block, 8);
    const auto first = load<uint64_t>(block, 16);
    if (first != 0 && first <= own && own < kMiB) places[own] = number * kBlockBytes;
  }
  // A node that starts with no sound block takes itself for one that never had a copy.
  if (spare_last) places.erase(std::prev(places.end()));
  for (const auto& [own, place] : places) node.pool().flip_bit(place + 40);
}

inline Result<pb::RecoverReply> try_recover_from(sim::Stage& stage, sim::MemoryStore::Copy backup,
                                                 bool force) {
  const std::string manager = stage.cluster.manager_addresses().front();
  return stage.world.run(
      stage.process, attempt(sim::recover_from(stage.network, manager, std::move(backup), force)),
      10min);
}

enum class Hosts : uint8_t { kRunOn, kRestart };

inline void renew_credentials(sim::Stage& stage, Hosts hosts) {
  const uint64_t serial = cluster::present_serial(
      stage.cluster.store().records(meta::Prefix<pb::Cluster>{meta::cluster_key().text}).at(0), 0,
      0);
  for (sim::Member* host : stage.cluster.members(sim::Role::kHost)) {
    stage.cluster.issue_credential(host->name(), serial);
    if (hosts == Hosts::kRunOn) continue;
    host->process.kill();
    stage.cluster.start(*host);
  }
}

// Nodes and managers run on. Hosts are given new credentials, and deletion is left stopped.
inline void go_back_to(sim::Stage& stage, sim::MemoryStore::Copy backup,
                       Hosts hosts = Hosts::kRunOn) {
  sim::Cluster& cluster = stage.cluster;
  cluster.store().wipe();
  stage.world.run_for(2s);
  for (sim::Member* node : cluster.members(sim::Role::kNode)) damage_copy_on(*node);
  unwrap(try_recover_from(stage, std::move(backup), /*force=*/true));
  renew_credentials(stage, hosts);
}

}  // namespace millpond::host
