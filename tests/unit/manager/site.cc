#include "unit/manager/site.h"

#include <absl/cleanup/cleanup.h>

#include "manager/role/manager.h"
#include "protocol/cluster/figures.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/methods.h"
#include "protocol/keys/methods.h"
#include "protocol/keys/table.h"
#include "protocol/log/protocol.h"
#include "sim/world/remote_store.h"

namespace millpond::manager {
namespace {

Task<pb::Attached> as_attached(Task<pb::Done> change) {
  co_await change;
  co_return {};
}

Task<pb::KeyTableCopy> merge_keys(keys::Table& table, pb::KeyTableOffer offer) {
  table.merge(keys::Table::parse(bytes_in(offer.entries())));
  pb::KeyTableCopy copy;
  copy.set_digest(table.digest());
  copy.set_entries(std::string(table.bytes()));
  co_return copy;
}

}  // namespace

class Site::StoreLink : public meta::Store {
 public:
  StoreLink(Site& site, sim::Process& from)
      : site_(site), remote_(site.store, from, site.process("etcd")) {}

  Task<pb::ReadReply> read(pb::ReadRequest request) override {
    pb::ReadReply reply = co_await remote_.read(std::move(request));
    reply.set_store_id(site_.store_id);
    co_return reply;
  }
  Task<pb::CommitReply> commit(pb::CommitRequest request) override {
    return remote_.commit(std::move(request));
  }
  Task<pb::Changes> changes(int64_t after) override { return remote_.changes(after); }

 private:
  Site& site_;
  sim::RemoteStore remote_;
};

void Site::start(int managers, int node_count, int host_count) {
  for (int i = 0; i < managers; ++i) manager_addresses_.push_back(fmt::format("m{}:1", i));
  for (int i = 0; i < managers; ++i) start_manager(fmt::format("m{}", i));
  for (int i = 0; i < node_count; ++i) start_node(fmt::format("n{}", i), fmt::format("n{}", i));
  for (int i = 0; i < host_count; ++i) start_host(fmt::format("h{}", i), fmt::format("h{}", i));
  world.run_for(3s);
}

void Site::start_manager(const std::string& name) {
  process(name).spawn(run_manager(process(name)));
}

void Site::start_node(const std::string& machine, const std::string& name, NodeId id) {
  Node& node = nodes[machine];
  if (id == 0) id = node.id != 0 ? node.id : nodes.size();
  node = {.process = &process(machine), .id = id, .cluster = node.cluster};
  node.process->spawn(run_node(node, name));
}

void Site::start_host(const std::string& machine, const std::string& name, uint32_t mark) {
  Host& host = hosts[machine] = {.process = &process(machine), .mark = mark};
  host.report.set_name(name);
  host.report.set_logs(3);
  host.report.set_session(host.process->env().random());
  host.process->spawn(run_host(host));
}

Task<> Site::run_manager(sim::Process& process) {
  rpc::Network network(process.env(), handshake_);
  StoreLink link(*this, process);
  co_await serve(network, link,
                 {.address = process.name() + ":1",
                  .managers = manager_addresses_,
                  .master_key = [] { return MasterKey(); }});
}

Task<> Site::run_node(Node& node, std::string name) {
  Env& env = node.process->env();
  rpc::Network network(env, handshake_);
  pb::Node record;
  record.set_name(name);
  record.set_level(cluster::kOwnLevel);
  record.set_id(node.id);
  record.set_boot(fmt::format("{:016x}", env.random()));
  record.set_domain(domains.contains(name) ? domains[name] : name);
  record.set_log_address(node.process->name() + ":1");
  record.set_pool_address(node.process->name() + ":2");
  const auto report = [&] {
    pb::Heartbeat heartbeat;
    pb::LogReport& log = *heartbeat.mutable_log();
    log.set_node(node.id);
    log.set_boot(record.boot());
    log.set_failure(node.failure);
    for (const auto& [session, time] : node.renewals) {
      pb::Renewal& renewal = *log.add_renewals();
      renewal.set_session(session);
      renewal.set_age_ms((env.now() - time) / 1ms);
    }
    heartbeat.mutable_pool()->set_node(node.id);
    heartbeat.mutable_pool()->set_boot(record.boot());
    heartbeat.mutable_pool()->set_capacity_bytes(kTiB);
    heartbeat.mutable_pool()->set_used_bytes(node.used_bytes);
    heartbeat.mutable_pool()->set_unrecoverable(node.unrecoverable);
    heartbeat.mutable_pool()->mutable_sight()->set_cluster(node.cluster);
    return heartbeat;
  };
  cluster::Uplink uplink(network, manager_addresses_, report);
  keys::Table table;
  rpc::Router router;
  router.on(keys::kOfferKeystore,
            [](pb::KeystoreCopy offer) -> Task<pb::KeystoreCopy> { co_return offer; });
  router.on(keys::kMergeKeyTable, std::bind_front(merge_keys, std::ref(table)));
  router.on(cluster::kFigures, [&](const pb::FiguresRequest& /*request*/) {
    pb::Figures figures;
    *figures.mutable_log() = report().log();
    *figures.mutable_pool() = report().pool();
    return cluster::stamped(env, std::move(figures));
  });
  router.on(cluster::kTryDrive, [](pb::Echo echo) -> Task<pb::Echo> { co_return echo; });
  router.on(log::kFenceBefore, [](pb::Leap leap) -> Task<pb::Leap> { co_return leap; });
  const rpc::Server log(network, env.listen(record.log_address()), router);
  const rpc::Server pool(network, env.listen(record.pool_address()), router);
  const Result<> registered = co_await attempt(uplink.register_node(record));
  node.cluster = uplink.directory().view().cluster();
  if (registered) co_await env.sleep_until(kNever);
  node.refusal = registered.error();
}

Task<> Site::run_host(Host& host) {
  Env& env = host.process->env();
  rpc::Network network(env, handshake_);
  cluster::Uplink uplink(network, manager_addresses_, [&] {
    pb::Heartbeat heartbeat;
    *heartbeat.mutable_host() = host.report;
    return heartbeat;
  });
  pb::Host record;
  record.set_name(host.report.name());
  record.set_level(cluster::kOwnLevel);
  record.set_machine(host.mark);
  record.set_session(host.report.session());
  record.set_address(host.process->name() + ":1");
  record.set_socket("/run/mill pond/" + record.name());
  if (const Result<> registered = co_await attempt(uplink.register_host(record)); !registered) {
    host.refusal = registered.error();
    co_return;
  }
  host.uplink = &uplink;
  const absl::Cleanup stopped = [&] { host.uplink = nullptr; };

  rpc::Router router;
  router.on(control::kAttach, [&](const pb::AttachOrder& order) {
    const auto from = order.take_from() != 0 ? std::optional(order.take_from()) : std::nullopt;
    return as_attached(
        change_owner(host, order.disk(), from, true, meta::era_of(order), order.strikes()));
  });
  router.on(control::kDetach, [&](const pb::DetachOrder& order) {
    if (order.force()) in_use.erase(order.disk());
    return change_owner(host, order.disk(), std::nullopt, false, meta::era_of(order));
  });
  const rpc::Server server(network, env.listen(record.address()), router);
  for (;; co_await env.sleep(200ms)) {
    for (auto& [machine, node] : nodes) {
      if (world.wires().reaches(*host.process, *node.process) && !node.process->paused()) {
        node.renewals[record.session()] = node.process->clock();
      }
    }
  }
}

Task<pb::Done> Site::change_owner(Host& host, DiskId id, std::optional<SessionId> from,
                                  bool to_here, meta::Era era, uint32_t strikes) {
  meta::Reader reader(host.uplink->meta(), meta::Urgency::kUrgent);
  auto [disk, revision] = (co_await reader.get(meta::disks() / id)).value();
  if (to_here && disk.owner_session() == host.report.session()) co_return {};
  if (from && *from != disk.owner_session()) throw Error(Code::kStale, "it has moved");
  if (!from && in_use.contains(id)) throw Error(Code::kBusy, "a client is connected");

  meta::Transaction transaction(host.uplink->meta(), meta::Urgency::kUrgent);
  transaction.expect(meta::disks() / id, revision);
  meta::expect_era(transaction, era);
  transaction.erase(meta::owned_by(disk.owner()) / id);
  disk.set_term(disk.term() + 1);
  disk.set_owner(to_here ? host.report.name() : "");
  disk.set_owner_session(to_here ? host.report.session() : 0);
  transaction.put(meta::disks() / id, disk);
  pb::DiskRef ref;
  ref.set_disk(id);
  ref.set_owner_session(disk.owner_session());
  ref.set_strikes(strikes);
  if (from) ref.set_taken_at(host.process->env().unix_seconds());
  if (to_here) transaction.put(meta::owned_by(disk.owner()) / id, ref);
  if (!co_await transaction.commit()) throw Error(Code::kStale, "it has moved");
  host.report.set_disks(host.report.disks() + (to_here ? 1 : -1));
  if (stuck.contains(id)) co_await host.process->env().sleep(1h);
  if (to_here && id == poison) world.after(100ms, [&host] { host.process->kill(); });
  co_return {};
}

void Site::create(const std::string& name, uint64_t size) {
  auto request = about<pb::CreateDiskRequest>(name);
  request.set_size(size);
  ask(admin::kCreateDisk, request);
}

void Site::snapshot(const std::string& path) {
  ask(admin::kCreateSnapshot, about<pb::SnapshotRequest>(path));
}

std::vector<std::string> Site::desktops(uint32_t count, const std::string& host) {
  create("golden");
  snapshot("golden@v1");
  auto request = about<pb::CloneRequest>("desk");
  request.set_snapshot("golden@v1");
  request.set_count(count);
  const pb::CloneReply reply = ask(admin::kClone, request);
  std::vector<std::string> names(reply.names().begin(), reply.names().end());
  if (!host.empty()) admin::require_success(attach(names, host));
  return names;
}

pb::Outcomes Site::attach(const std::vector<std::string>& names, const std::string& host) {
  pb::AttachRequest request;
  request.mutable_names()->Assign(names.begin(), names.end());
  request.set_host(host);
  return ask(admin::kAttach, request);
}

pb::Disk Site::disk(const std::string& name) const {
  for (const pb::Disk& disk : records(meta::disks())) {
    if (disk.name() == name) return disk;
  }
  return {};
}

std::string Site::nodes_up(const std::string& host) {
  std::string names;
  for (const pb::NodeView& node : hosts.at(host).uplink->directory().view().nodes()) {
    if (node.up()) names += (names.empty() ? "" : " ") + node.node().name();
  }
  return names;
}

}  // namespace millpond::manager
