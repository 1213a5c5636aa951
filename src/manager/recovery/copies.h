// Finding the nodes' latest copy of the metadata, without etcd. Nodes are found by their
// heartbeats.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "manager/membership/liveness.h"
#include "protocol/meta/history.pb.h"
#include "protocol/meta/lineage.h"
#include "protocol/meta/records.pb.h"
#include "runtime/rpc/network.h"

namespace millpond::manager {

// Every record of a store, in key order, with its revision.
using Entries = std::vector<pb::Entry>;

class Copies {
 public:
  Copies(rpc::Network& network, const Liveness& liveness)
      : network_(network), liveness_(liveness) {}

  // Asks every node, and reads the latest leap's longest history. With a `least_leap`, each node
  // first shuts out the earlier ones. Throws kNotFound if none has a copy, and kInvalid if they are
  // of different clusters, or of two branches that may both have been in use.
  Task<> survey(uint32_t least_leap);

  // The rest is as of the last survey.
  Entries& entries() { return entries_; }
  const pb::Sight& sight() const { return sight_; }
  std::string source() const;
  // That any node knows of.
  uint32_t last_leap() const;

  struct Unheard {
    std::map<std::string, std::string> nodes;  // by name: why
    std::set<std::string> domains;
    bool may_hide_changes = false;  // a revision could count on those alone
  };
  // Of the nodes that the copy lists.
  Unheard unheard() const;

 private:
  struct Answer {
    std::string address;
    pb::HistoryState state;
  };

  Task<> ask(std::string address, uint32_t least_leap);
  void require_one_cluster() const;
  Answer* latest();
  Task<> read_latest();
  Task<> read(const Answer& holder);
  // Those of its leap whose history the copy that was read does not continue.
  std::set<NodeId> rivals() const;
  bool may_have_counted(const std::set<NodeId>& holders) const;
  Task<> choose_branch();

  rpc::Network& network_;
  const Liveness& liveness_;
  std::map<NodeId, Answer> answers_;
  std::set<NodeId> passed_over_;  // they hold a branch of the history that never counted
  pb::Sight sight_;
  NodeId source_ = 0;
  Entries entries_;
  pb::Cluster cluster_;
  meta::Versioned<pb::Lineage> lineage_;
  std::vector<pb::Node> nodes_;
};

}  // namespace millpond::manager
