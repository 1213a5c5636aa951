// Running a site's host with options of a test's own.
#pragma once

#include "host/role/host.h"
#include "sim/cluster/stage.h"

namespace millpond::host {

// Fills in where the host is, and its memory.
inline Task<> serve_with(sim::Stage& stage, sim::Process& host, Options options) {
  rpc::Network network(host.env(), stage.cluster.handshake_for(host));
  options.name = host.name();
  options.managers = stage.cluster.manager_addresses();
  options.address = sim::Cluster::address_of(host.name());
  options.socket = sim::Cluster::socket_of(host.name());
  options.memory_bytes = stage.plan.host_bytes;
  co_await serve(network, std::move(options), {});
}

}  // namespace millpond::host
