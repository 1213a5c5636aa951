// What the actors of one run share: guests, the operator, the faults and the final audit.
#pragma once

#include "protocol/admin/client.h"
#include "protocol/admin/noted.h"
#include "sim/checker/history.h"
#include "sim/cluster/cluster.h"
#include "sim/cluster/log_replacer.h"

namespace millpond::sim {

struct Stage {
  Stage(World& simulated, const Plan& drawn) : world(simulated), plan(drawn) {}

  Tick tick() { return last_tick = std::max(last_tick + 1, world.now().count()); }
  // Between nothing and twice `mean`.
  Waiter idle(Duration mean) { return env.sleep(random.between(0ns, 2 * mean)); }
  // As the command line does. It matters only where etcd is lost.
  template <class Request>
  void insist_on_copy([[maybe_unused]] Request& request) const {
    if constexpr (requires { request.mutable_intent(); }) {
      if (!plan.loses_etcd) return;
      request.mutable_intent()->set_must_be_noted(admin::must_be_noted(request));
    }
  }

  World& world;
  const Plan& plan;
  Random& random = world.random();
  Cluster cluster{world, plan};
  History history{.copies = plan.copies, .pool_may_fill = plan.pool_may_fill};

  // Every actor runs on this process, which no fault touches.
  Process& process = world.process("users");
  Env& env = process.env();
  rpc::Network network{env, cluster.handshake()};
  admin::Client admin{network, cluster.manager_addresses(), 24h};
  LogReplacer log_replacer{env, cluster, admin};

  bool calm = false;  // no more faults or work are to be started
  bool emptied = false;
  Tick last_tick = 0;
  Stamp last_stamp = kZeros;
  uint64_t bytes_written = 0;

  // Faults wait for these, since a fault at a random time would mostly strike an idle cluster.
  Condition writing;
  Condition commanding;
  // Guests do not rest between bursts until then.
  Time hurry_until;
  Condition hurried;
  // A host runs on, and may not know for a while that its disks have been taken.
  Condition host_stranded;
};

}  // namespace millpond::sim
