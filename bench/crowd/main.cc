// crowd CONFIG hosts|nodes FIRST COUNT ALL_HOSTS ALL_NODES: stand-ins that are to managers what
// idle hosts or nodes are, so that one machine can show what thousands cost them. bench/crowd.py
// runs it.
//
// Each has connections of its own, registers, and sends heartbeats of the real size. A host takes a
// disk by changing its records. No host renews a lease: nodes just say that theirs do, until a
// number on standard input tells them that so many, from the first, have died.
#include <poll.h>
#include <unistd.h>

#include <cstdlib>
#include <iostream>

#include "protocol/cluster/uplink.h"
#include "protocol/control/host_methods.h"
#include "protocol/pool/changes.h"
#include "protocol/pool/protocol.h"
#include "runtime/io/task_group.h"
#include "runtime/os/os.h"
#include "tools/config/config.h"

namespace millpond {
namespace {

constexpr uint64_t kLogsOfAHost = 3;

struct Crowd {
  Env& env;
  const config::Config& config;
  const tls::Handshake handshake;
  const uint64_t hosts;
  const uint64_t nodes;
  uint64_t dead_hosts = 0;
  Time died{};
};

Task<pb::Done> take_disk(meta::Client meta, pb::HostReport& host, DiskId id) {
  meta::Reader reader(meta, meta::Urgency::kUrgent);
  auto [disk, revision] = (co_await reader.get(meta::disks() / id)).value();
  if (disk.owner_session() == host.session()) co_return {};
  meta::Transaction transaction(meta, meta::Urgency::kUrgent);
  transaction.expect(meta::disks() / id, revision);
  transaction.erase(meta::owned_by(disk.owner()) / id);
  disk.set_term(disk.term() + 1);
  disk.set_owner(host.name());
  disk.set_owner_session(host.session());
  transaction.put(meta::disks() / id, disk);
  pb::DiskRef ref;
  ref.set_disk(id);
  ref.set_owner_session(host.session());
  transaction.put(meta::owned_by(host.name()) / id, ref);
  if (!co_await transaction.commit()) throw Error(Code::kStale, "it has moved");
  host.set_disks(host.disks() + 1);
  co_return {};
}

Task<> be_host(Crowd& crowd, uint64_t number) {
  rpc::Network network(crowd.env, crowd.handshake);
  pb::Heartbeat heartbeat;
  pb::HostReport& report = *heartbeat.mutable_host();
  report.set_name(fmt::format("crowd{}", number));
  report.set_session(number + 1);
  report.set_logs(kLogsOfAHost);
  for (uint64_t i = 0; i <= kLogsOfAHost; ++i) {
    pb::Sighting& sighting = *report.add_sightings();
    sighting.set_node((number + i) % crowd.nodes + 1);
    sighting.set_round_trip_microseconds(200);
  }
  cluster::Uplink uplink(network, crowd.config.manager_addresses, [&] { return heartbeat; });
  rpc::Router router;
  router.on(control::kAttach, [&](const pb::AttachOrder& order) {
    return take_disk(uplink.meta(), report, order.disk());
  });
  std::unique_ptr<Listener> listener = crowd.env.listen("127.0.0.1:0");
  pb::Host record;
  record.set_name(report.name());
  record.set_session(report.session());
  record.set_address(listener->address());
  record.set_socket("/run/millpond/nbd.sock");
  const rpc::Server server(network, std::move(listener), router);
  co_await uplink.register_host(record);
  co_await uplink.stay_registered(record);
}

// Its use of space creeps up, so that managers keep having news of it.
pb::Heartbeat heartbeat_of(const Crowd& crowd, const pb::Node& node) {
  pb::Heartbeat heartbeat;
  pb::LogReport& log = *heartbeat.mutable_log();
  log.set_node(node.id());
  log.set_boot(node.boot());
  log.set_capacity_bytes(64 * kGiB);
  log.set_used_bytes(crowd.env.random() % kGiB);
  for (uint64_t place = 0; place < kLogsOfAHost; ++place) {
    const uint64_t first = (node.id() - 1 + crowd.nodes - place) % crowd.nodes;
    for (uint64_t host = first; host < crowd.hosts; host += crowd.nodes) {
      pb::Renewal& renewal = *log.add_renewals();
      renewal.set_session(host + 1);
      renewal.set_age_ms(host < crowd.dead_hosts ? (crowd.env.now() - crowd.died) / 1ms : 100);
    }
  }
  pb::PoolReport& pool = *heartbeat.mutable_pool();
  pool.set_node(node.id());
  pool.set_boot(node.boot());
  pool.set_capacity_bytes(16 * kTiB);
  pool.set_used_bytes(kTiB + crowd.env.now().time_since_epoch() / 1ms);
  return heartbeat;
}

Task<pb::InventoryReply> empty_inventory(BootId boot) {
  pb::InventoryReply reply;
  reply.set_boot(std::move(boot));
  co_return reply;
}

Task<pb::ChangesReply> no_changes(pb::ChangesRequest /*request*/) {
  pb::ChangesReply reply;
  reply.set_known(true);
  co_return reply;
}

Task<> be_node(Crowd& crowd, uint64_t number) {
  rpc::Network network(crowd.env, crowd.handshake);
  std::unique_ptr<Listener> listener = crowd.env.listen("127.0.0.1:0");
  pb::Node record;
  record.set_name(fmt::format("crowd{}", number));
  record.set_id(number + 1);
  record.set_boot(fmt::format("{:016x}", crowd.env.random()));
  record.set_domain(record.name());
  record.set_log_address(listener->address());
  record.set_pool_address(listener->address());
  cluster::Uplink uplink(network, crowd.config.manager_addresses,
                         [&] { return heartbeat_of(crowd, record); });
  rpc::Router router;
  router.on(pool::kInventory, [&](const pb::InventoryRequest& /*request*/) {
    return empty_inventory(record.boot());
  });
  router.on(pool::kChanges, no_changes);
  const rpc::Server server(network, std::move(listener), router);
  co_await uplink.register_node(record);
  co_await crowd.env.sleep_until(kNever);
}

Task<> run(Env& env, const config::Config& config, bool hosts, std::array<uint64_t, 4> numbers) {
  const auto [first, count, all_hosts, all_nodes] = numbers;
  Crowd crowd{env, config, config::handshake(config), all_hosts, all_nodes};
  TaskGroup members(env);
  for (uint64_t number = first; number < first + count; ++number) {
    members.spawn(hosts ? be_host(crowd, number) : be_node(crowd, number));
    co_await env.sleep(3ms);
  }
  while (true) {
    co_await os::wait_ready(env, STDIN_FILENO, POLLIN);
    if (!(std::cin >> crowd.dead_hosts)) co_return;
    crowd.died = env.now();
  }
}

}  // namespace
}  // namespace millpond

int main(int argc, char** argv) try {
  std::array<uint64_t, 4> numbers{};
  for (int i = 3; i < argc && argc == 7; ++i) numbers[i - 3] = std::strtoull(argv[i], nullptr, 10);
  if (numbers.back() == 0) {
    fmt::print(stderr, "usage: crowd CONFIG hosts|nodes FIRST COUNT ALL_HOSTS ALL_NODES\n");
    return 2;
  }
  const millpond::config::Config config = millpond::config::load(argv[1]);
  const bool hosts = std::string_view(argv[2]) == "hosts";
  millpond::os::run([&](millpond::Env& env) { return millpond::run(env, config, hosts, numbers); });
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
