// crowd CONFIG hosts|nodes FIRST COUNT ALL_HOSTS ALL_NODES RUN: stand-ins that are to managers what
// hosts or nodes are, so that one machine can show what thousands cost them. bench/crowd.py runs
// it.
//
// Each has connections of its own, registers, and sends heartbeats of the real size. A host takes a
// disk by changing its records, and at its start takes back those of an earlier RUN. No host renews
// a lease: nodes just say that theirs do. Orders come on standard input:
//
//   dead N      that many hosts, from the first, have died
//   destage S   each disk commits as a destage does every S seconds, or never if that is zero
//
//   count 0     nothing
//
// It answers each, on standard error, with the numbers of such commits and of disks taken so far.
#include <google/protobuf/unknown_field_set.h>
#include <poll.h>
#include <unistd.h>

#include <cstdlib>
#include <deque>
#include <fstream>
#include <iostream>

#include "protocol/cluster/level.h"
#include "protocol/cluster/uplink.h"
#include "protocol/control/host_methods.h"
#include "protocol/meta/catalog.h"
#include "protocol/pool/changes.h"
#include "protocol/pool/protocol.h"
#include "runtime/io/task_group.h"
#include "runtime/os/os.h"
#include "tools/config/config.h"

namespace millpond {
namespace {

constexpr uint64_t kLogsOfAHost = 3;
constexpr size_t kMapRootBytes = 150;
constexpr size_t kTakenBackAtOnce = 8;

struct Crowd {
  Env& env;
  const config::Config& config;
  const tls::Handshake handshake;
  const uint64_t hosts;
  const uint64_t nodes;
  const uint64_t run;
  uint64_t dead_hosts = 0;
  Time died{};
  Duration destage_interval{};
  Condition destage_ordered{};
  uint64_t commits = 0;
  uint64_t disks = 0;
  uint64_t cluster = 0;  // that an earlier run's nodes were of

  // It stands in for their drives.
  std::string cluster_file() const { return fmt::format("{}.crowd", std::string(config.file)); }
  SessionId session_of(uint64_t host) const { return run * hosts + host + 1; }
};

// A disk's records, as its owner last committed them.
struct Held {
  meta::Versioned<pb::Disk> disk;
  meta::Versioned<pb::Layer> layer;
};

struct Host {
  Crowd& crowd;
  pb::HostReport& report;
  cluster::Uplink& uplink;
  std::deque<Held> disks;
};

Task<bool> commit_both(meta::Transaction& transaction, Held& held) {
  transaction.expect(meta::disks() / held.disk.record.id(), held.disk.revision);
  transaction.put(meta::disks() / held.disk.record.id(), held.disk.record);
  transaction.expect(meta::layers() / held.layer.record.id(), held.layer.revision);
  transaction.put(meta::layers() / held.layer.record.id(), held.layer.record);
  const std::optional<Revision> revision = co_await transaction.commit();
  if (revision) held.disk.revision = held.layer.revision = *revision;
  co_return revision.has_value();
}

void begin_epoch(pb::Disk& disk, const pb::ClusterView& view) {
  disk.clear_epochs();
  pb::Epoch& epoch = *disk.add_epochs();
  epoch.set_id(uint64_t{disk.term()} << 32);
  for (uint64_t i = 0; i < kLogsOfAHost; ++i) {
    const pb::Node& node = view.nodes(static_cast<int>((disk.id() + i) % view.nodes_size())).node();
    pb::Member& member = *epoch.add_members();
    member.set_node(node.id());
    member.set_boot(node.boot());
  }
}

// One that had an owner takes two commits, as a takeover does.
Task<pb::Attached> take_disk(Host& host, DiskId id, pb::Excerpt records = {}) {
  auto reader = meta::Reader::knowing(host.uplink.meta(), meta::Urgency::kUrgent, records);
  Held held{.disk = (co_await reader.get(meta::disks() / id)).value()};
  pb::Disk& disk = held.disk.record;
  if (disk.owner_session() == host.report.session()) co_return {};
  held.layer = (co_await reader.get(meta::layers() / disk.layer())).value();
  const bool had_owner = !disk.owner().empty();

  meta::Transaction claim(host.uplink.meta(), meta::Urgency::kUrgent);
  claim.erase(meta::owned_by(disk.owner()) / id);
  disk.set_term(disk.term() + 1);
  disk.set_owner(host.report.name());
  disk.set_owner_session(host.report.session());
  meta::next_term(held.layer.record);
  pb::DiskRef ref;
  ref.set_disk(id);
  ref.set_owner_session(host.report.session());
  claim.put(meta::owned_by(host.report.name()) / id, ref);
  if (!had_owner) begin_epoch(disk, host.uplink.directory().view());
  if (!co_await commit_both(claim, held)) throw Error(Code::kStale, "it has moved");
  if (had_owner) {
    begin_epoch(disk, host.uplink.directory().view());
    meta::Transaction recovery(host.uplink.meta(), meta::Urgency::kUrgent);
    recovery.expect(meta::disks() / id, held.disk.revision);
    recovery.put(meta::disks() / id, disk);
    held.disk.revision = (co_await recovery.commit()).value_or(0);
  }
  host.disks.push_back(std::move(held));
  host.report.set_disks(host.disks.size());
  ++host.crowd.disks;
  co_return {};
}

Task<> take_back(Host& host) {
  meta::Reader reader(host.uplink.meta(), meta::Urgency::kUrgent);
  std::vector<Task<Result<pb::Attached>>> takeovers;
  for (const auto& [ref, revision] : co_await reader.list(meta::owned_by(host.report.name()))) {
    takeovers.push_back(attempt(take_disk(host, ref.disk())));
  }
  co_await gather(host.uplink.meta().env, std::move(takeovers), kTakenBackAtOnce);
}

// The cleaner could read no real map here, so a field that it does not know gives the record a
// root's weight.
Task<> destage(Host& host, Held& held) {
  held.disk.record.set_destaged(held.disk.record.destaged() + 1);
  google::protobuf::UnknownFieldSet& extra =
      *pb::Layer::GetReflection()->MutableUnknownFields(&held.layer.record);
  if (extra.empty()) extra.AddLengthDelimited(1000, std::string(kMapRootBytes, 'x'));
  meta::Transaction transaction(host.uplink.meta());
  if ((co_await attempt(commit_both(transaction, held))).value_or(false)) ++host.crowd.commits;
}

Task<> keep_destaging(Crowd& crowd, Host& host) {
  TaskGroup destages(crowd.env);
  for (size_t turn = 0;; ++turn) {
    while (crowd.destage_interval == 0s || host.disks.empty())
      co_await crowd.destage_ordered.wait();
    const Duration gap = crowd.destage_interval / std::ssize(host.disks);
    co_await crowd.env.sleep(turn == 0 ? Duration(crowd.env.random() % gap.count()) : gap);
    destages.spawn(destage(host, host.disks[turn % host.disks.size()]));
  }
}

Task<> be_host(Crowd& crowd, uint64_t number) {
  rpc::Network network(crowd.env, crowd.handshake);
  pb::Heartbeat heartbeat;
  pb::HostReport& report = *heartbeat.mutable_host();
  report.set_name(fmt::format("crowd{:04}", number));
  report.set_session(crowd.session_of(number));
  report.set_logs(kLogsOfAHost);
  for (uint64_t i = 0; i <= kLogsOfAHost; ++i) {
    pb::ProbeResult& probe_result = *report.add_probe_results();
    probe_result.set_node((number + i) % crowd.nodes + 1);
    probe_result.set_round_trip_microseconds(200);
  }
  cluster::Uplink uplink(network, crowd.config.manager_addresses, [&] { return heartbeat; });
  rpc::Router router;
  Host host{crowd, report, uplink, {}};
  router.on(control::kAttach, [&](const pb::AttachOrder& order) {
    return take_disk(host, order.disk(), order.records());
  });
  std::unique_ptr<Listener> listener = crowd.env.listen("127.0.0.1:0");
  pb::Host record;
  record.set_name(report.name());
  record.set_session(report.session());
  record.set_address(listener->address());
  record.set_level(cluster::kOwnLevel);
  record.set_socket("/run/millpond/nbd.sock");
  const rpc::Server server(network, std::move(listener), router);
  co_await uplink.register_host(record);
  co_await attempt(take_back(host));
  TaskGroup tasks(crowd.env);
  tasks.spawn(keep_destaging(crowd, host));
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
      renewal.set_session(crowd.session_of(host));
      renewal.set_age_ms(host < crowd.dead_hosts ? (crowd.env.now() - crowd.died) / 1ms : 100);
    }
  }
  pb::PoolReport& pool = *heartbeat.mutable_pool();
  pool.set_node(node.id());
  pool.set_boot(node.boot());
  pool.mutable_sight()->set_copy_cluster(crowd.cluster);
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

Task<pb::ListLayersReply> no_segments(pb::ListLayersRequest /*request*/) { co_return {}; }

Task<> be_node(Crowd& crowd, uint64_t number) {
  rpc::Network network(crowd.env, crowd.handshake);
  std::unique_ptr<Listener> listener = crowd.env.listen("127.0.0.1:0");
  pb::Node record;
  record.set_name(fmt::format("crowd{}", number));
  record.set_id(number + 1);
  record.set_boot(fmt::format("{:016x}", crowd.env.random()));
  record.set_level(cluster::kOwnLevel);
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
  router.on(pool::kListLayers, no_segments);
  const rpc::Server server(network, std::move(listener), router);
  co_await uplink.register_node(record);
  if (number == 0) std::ofstream(crowd.cluster_file()) << uplink.directory().view().cluster();
  co_await crowd.env.sleep_until(kNever);
}

Task<> run(Env& env, const config::Config& config, bool hosts, std::array<uint64_t, 5> numbers) {
  const auto [first, count, all_hosts, all_nodes, run] = numbers;
  Crowd crowd{env, config, config::handshake(config), all_hosts, all_nodes, run};
  std::ifstream(crowd.cluster_file()) >> crowd.cluster;
  TaskGroup members(env);
  for (uint64_t number = first; number < first + count; ++number) {
    members.spawn(hosts ? be_host(crowd, number) : be_node(crowd, number));
    co_await env.sleep(3ms);
  }
  while (true) {
    co_await os::wait_ready(env, STDIN_FILENO, POLLIN);
    std::string order;
    uint64_t number = 0;
    if (!(std::cin >> order >> number)) co_return;
    if (order == "dead") {
      crowd.dead_hosts = number;
      crowd.died = env.now();
    } else if (order == "destage") {
      crowd.destage_interval = number * 1s;
      crowd.destage_ordered.notify_all();
    }
    fmt::print(stderr, "{} {}\n", crowd.commits, crowd.disks);
  }
}

}  // namespace
}  // namespace millpond

int main(int argc, char** argv) try {
  std::array<uint64_t, 5> numbers{};
  for (int i = 3; i < argc && argc == 8; ++i) numbers[i - 3] = std::strtoull(argv[i], nullptr, 10);
  if (numbers.back() == 0) {
    fmt::print(stderr, "usage: crowd CONFIG hosts|nodes FIRST COUNT ALL_HOSTS ALL_NODES RUN\n");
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
