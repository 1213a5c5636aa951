// The nodes, as those who remember how far the metadata has gone: see protocol/meta/lineage.h.
//
// Nodes look at the store by themselves only once a second. What was done on the strength of a
// commit in that second would be undone in silence if the store came back without it.
#pragma once

#include <set>

#include "manager/membership/liveness.h"
#include "manager/membership/roster.h"
#include "runtime/io/single_flight.h"
#include "runtime/rpc/network.h"

namespace millpond::manager {

class Notaries {
 public:
  Notaries(rpc::Network& network, meta::Store& store, const Roster& roster,
           const Liveness& liveness);

  // Returns once nodes in `copies` failure domains have `sight` on their drives, or as many as
  // answer. The metadata does not wait for nodes that are away.
  Task<> remember(pb::Sight sight);
  // Waits some seconds for so many to have it, or for all domains if there are fewer. Returns
  // whether they do.
  Task<bool> insist(pb::Sight sight);
  // What those of `nodes` remember that answer promptly, and any that have sent a heartbeat.
  Task<Sights> recall(std::vector<pb::Node> nodes);

 private:
  struct Round {
    std::set<std::string> domains;  // in which a node has it
    size_t awaited = 0;
    Condition changed;
  };

  size_t domains_needed() const;
  std::vector<pb::Node> choose() const;
  Task<> run_round();
  Task<pb::Sight> look();
  Task<> ask(pb::Node node, pb::Sight sight, bool is_awaited, std::shared_ptr<Round> round);

  rpc::Network& network_;
  meta::Store& store_;
  const Roster& roster_;
  const Liveness& liveness_;
  pb::Sight wanted_;
  pb::Sight noted_;        // the latest that enough nodes have
  std::set<BootId> late_;  // their last call failed, so they are not waited for
  TaskGroup calls_;
  SingleFlight<> rounds_;
};

}  // namespace millpond::manager
