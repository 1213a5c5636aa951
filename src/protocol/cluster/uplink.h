// A host's or node's link to the managers, on one thread.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "protocol/cluster/directory.h"
#include "protocol/cluster/echo.pb.h"
#include "protocol/cluster/managers.h"
#include "protocol/meta/client.h"
#include "runtime/io/remote.h"
#include "runtime/rpc/network.h"

namespace millpond::cluster {

// Sends a heartbeat to the managers a few times a second, keeps a Directory from the answers, and
// reaches the metadata store through whichever manager responds.
class Uplink {
 public:
  Uplink(rpc::Network& network, const std::vector<std::string>& managers,
         std::function<pb::Heartbeat()> report);
  // For a report that must be gathered from other threads. The heartbeat waits for it.
  Uplink(rpc::Network& network, const std::vector<std::string>& managers,
         std::function<Task<pb::Heartbeat>()> report);
  // For a further thread of the process. It calls through `first`, sends no heartbeat and cannot
  // register. Its directory must be told to follow the first one's.
  Uplink(Env& env, Remote<Uplink> first);
  ~Uplink();

  Directory& directory();
  meta::Client meta();
  // Answers kIntroduce.
  Task<pb::Echo> meet(pb::Introduction introduction);
  // With those that it has learnt of.
  std::vector<std::string> manager_addresses() const;

  // Record this process under its name, and return once the directory has a view. They throw
  // kExists if another node or host of that name is up at another address.
  Task<> register_node(pb::Node node);
  Task<> register_host(pb::Host host);
  // Registers again whenever the record is gone: a host can be removed while it is only cut off,
  // and nobody would then watch over its disks. Throws kExists if another has taken its name
  // meanwhile, and is up.
  Task<> stay_registered(pb::Host host);

  // Throws once a manager shows that this node's memory has gone back in time. It may have
  // forgotten fences and records, and only a new boot id tells others so.
  Task<> fail_if_rewound();

  // Asks a manager whether the log nodes have stopped hearing from this run of a host.
  Task<bool> is_silent(SessionId session);
  // Whether a manager gets another heartbeat from this run of a node.
  Task<bool> is_running(BootId boot);
  // See former_pool.proto. Throws if no manager answers, or the one that does is too old.
  Task<bool> needs_former_pool(NodeId node, bool runs_without);
  // One attempt, at whichever manager serves.
  template <class Request, class Reply>
  Task<Reply> call(rpc::Method<Request, Reply> method, Request request) {
    return calls_.call(method, std::move(request), /*urgent=*/false);
  }

 private:
  class Relay;

  Env& env_;
  std::unique_ptr<Managers> managers_;  // one of these two is null
  std::unique_ptr<Relay> relay_;
  ManagerCalls& calls_;
};

}  // namespace millpond::cluster
