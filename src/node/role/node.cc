#include "node/role/node.h"

#include <spdlog/spdlog.h>

#include "node/log/service.h"
#include "node/pool/service.h"
#include "node/role/inheritance.h"
#include "protocol/cluster/uplink.h"
#include "protocol/log/protocol.h"
#include "runtime/io/task_group.h"

namespace millpond::node {
namespace {

// What the log's thread needs to know of the pool's. It has a copy of its own.
struct Identity {
  pb::Node node;
  Options options;
  const rpc::Handshake* handshake = nullptr;
  admission::ByteCount small_records;
};

BootId draw_boot(Env& env) {
  BootId boot(log::kBootIdBytes, '\0');
  for (char& byte : boot) byte = static_cast<char>(env.random());
  return boot;
}

Task<> announce(logstore::Service& log, cluster::Uplink& uplink, pb::Node node) {
  co_await log.catch_up(uplink.meta());
  co_await uplink.register_node(node);
  spdlog::info("node {} serves its log at {} and its pool at {}", node.name(), node.log_address(),
               node.pool_address());
}

Task<> serve_log(Env& env, Identity identity) {
  const Options& options = identity.options;
  pb::Node& node = identity.node;
  rpc::Network network(env, *identity.handshake);
  const auto log =
      co_await logstore::Service::open(network, {.path = options.log_path,
                                                 .size_if_new = options.log_bytes,
                                                 .node = node.id(),
                                                 .boot = node.boot(),
                                                 .small_records = identity.small_records});
  std::unique_ptr<Listener> listener = env.listen(options.log_address);
  node.set_log_address(listener->address());
  cluster::Uplink uplink(network, options.managers, [&log] {
    pb::Heartbeat heartbeat;
    *heartbeat.mutable_log() = log->report();
    return heartbeat;
  });
  std::vector<Task<>> tasks;
  tasks.push_back(log->serve(std::move(listener), uplink.meta()));
  tasks.push_back(announce(*log, uplink, node));
  co_await run_all(env, std::move(tasks));
}

}  // namespace

// The pool stays on the caller's thread. It is opened first, because it holds the node's id.
Task<> serve(rpc::Network& network, Options options) {
  Env& env = network.env();
  const BootId boot = draw_boot(env);
  const admission::ByteCount small_records;
  const auto pool = co_await poolstore::Service::open(
      network,
      {.path = options.pool_path,
       .size_if_new = options.pool_bytes,
       .cache_bytes = options.cache_bytes,
       .pace = {.limit = options.destage_limit, .small_records = small_records},
       .id_if_new = std::bind_front(inherit_id, std::ref(network), options)},
      boot);
  std::unique_ptr<Listener> listener = env.listen(options.pool_address);
  cluster::Uplink uplink(network, options.managers, [&pool] {
    pb::Heartbeat heartbeat;
    *heartbeat.mutable_pool() = pool->report();
    return heartbeat;
  });

  Identity identity{
      .options = options, .handshake = &network.handshake(), .small_records = small_records};
  identity.node.set_name(options.name);
  identity.node.set_id(pool->id());
  identity.node.set_boot(boot);
  identity.node.set_pool_address(listener->address());
  identity.node.set_domain(options.domain);

  std::vector<Task<>> tasks;
  tasks.push_back(pool->serve(std::move(listener), uplink.directory(), uplink.meta()));
  tasks.push_back(env.run_on_new_thread(
      "log", [identity](Env& log_env) { return serve_log(log_env, identity); }));
  co_await run_all(env, std::move(tasks));
}

}  // namespace millpond::node
