// A manager's search for the nodes and hosts that send it no heartbeats.
//
// One may run with a configuration that lists only managers that are lost, so it is told this one's
// address. And a node may be cut from the managers alone, so a host is asked how it finds it.
#pragma once

#include "manager/membership/hosts.h"

namespace millpond::manager {

class Outreach {
 public:
  Outreach(rpc::Network& network, std::string address, const Roster& roster,
           const Liveness& liveness, const Hosts& hosts);

  // Whether its copies should stay where they are, since it is sound, and every other node is too.
  // Nothing there is mended or cleaned meanwhile, so that ends after an hour.
  bool spares(NodeId node) const;
  // For while it has no roster, since the metadata waits for these to confirm it.
  void expect(std::vector<pb::Node> nodes) { expected_ = std::move(nodes); }

 private:
  Task<> keep_introducing();
  Task<> introduce_to(std::string address);
  Task<> keep_asking();

  rpc::Network& network_;
  std::string address_;
  const Roster& roster_;
  const Liveness& liveness_;
  const Hosts& hosts_;
  struct Absence {
    Time since;
    Time found_sound = Time::min();
  };
  std::map<NodeId, Absence> absences_;
  std::vector<pb::Node> expected_;
  TaskGroup tasks_;
};

}  // namespace millpond::manager
