#include "storm/cluster_site.h"

#include <algorithm>
#include <filesystem>
#include <map>

#include "protocol/admin/client.h"
#include "protocol/admin/uri.h"
#include "protocol/cluster/figures.h"
#include "protocol/meta/attachments.h"
#include "protocol/meta/catalog.h"
#include "runtime/io/single_flight.h"
#include "runtime/os/processes.h"
#include "runtime/process/spawn.h"
#include "storm/nbd_link.h"
#include "tools/dev/processes.h"

namespace millpond::bench {
namespace {

constexpr int kMostSweeps = 10;
constexpr Duration kFiguresPatience = 10s;
// With the time that a killed host takes to close its sockets, the platform acts in about a second.
constexpr Duration kPlatformDelay = 400ms;

struct Setting {
  Setting(config::Config loaded, Site::Names named, uint32_t index, uint32_t count)
      : config(std::move(loaded)),
        handshake(config::handshake(config)),
        hosts(std::move(named)),
        shard(index),
        shards(count) {}

  config::Config config;
  tls::Handshake handshake;
  Site::Names hosts;
  uint32_t shard;
  uint32_t shards;
};

template <class Request>
Request naming(const Site::Names& names) {
  Request request;
  request.mutable_names()->Assign(names.begin(), names.end());
  return request;
}

// Each with the program that it ran, which may be of another release. False if `dev` runs none.
bool restart_dev_hosts(const config::Config& config) {
  std::vector<dev::Process> hosts = dev::processes(config);
  std::erase_if(hosts, [](const dev::Process& each) { return each.role != "host" || !each.pid; });
  std::vector<process::Command> starts;
  starts.reserve(hosts.size());
  for (const dev::Process& host : hosts) {
    starts.push_back({std::filesystem::read_symlink(fmt::format("/proc/{}/exe", *host.pid)), "dev",
                      "start", host.dir.parent_path(), host.name});
  }
  dev::stop(hosts);
  for (const process::Command& start : starts) process::output_of(start);
  return !hosts.empty();
}

class ClusterSite final : public Site, public DiskMaker {
 public:
  ClusterSite(Env& env, std::shared_ptr<const Setting> setting)
      : setting_(std::move(setting)),
        network_(env, setting_->handshake),
        admin_(network_, setting_->config.manager_addresses) {}

  Task<Names> hosts() override { return listings_.next(); }

  Task<Names> list_hosts() {
    pb::StatusRequest request;
    request.set_hosts_only(true);
    const pb::ClusterStatus status = co_await admin_.call(admin::kStatus, request);
    const bool shared = setting_->hosts.empty() &&
                        std::ranges::all_of(status.hosts(), [&](auto& host) { return near(host); });
    Names names;
    for (uint32_t i = 0; const pb::HostStatus& host : status.hosts()) {
      const bool ours = !shared || i++ % setting_->shards == setting_->shard;
      sockets_[host.name()] = near(host) ? host.socket() : "";
      if (ours && host.up() && near(host)) names.push_back(host.name());
    }
    if (names.empty()) {
      throw Error(Code::kUnavailable, "no host is up on this machine: start one, or see `status`");
    }
    co_return names;
  }

  Task<Names> attach(Names names, std::string host) override {
    pb::AttachRequest request = attaching(names);
    request.set_host(host);
    const pb::Outcomes outcomes = co_await admin_.call(admin::kAttach, request);
    admin::require_success(outcomes);
    Names uris;
    for (const pb::Outcome& outcome : outcomes.outcomes()) uris.push_back(outcome.uri());
    co_return uris;
  }

  Task<std::unique_ptr<Link>> connect(std::string address) override {
    if (sockets_.empty()) co_await attempt(hosts());  // while the managers are at ease
    co_return co_await connect_nbd_lightly(network_.env(), std::move(address));
  }

  // Only looks until the cluster has moved the disk by itself, which is what is being timed. But
  // where it might go to another machine, a dead host's disks are placed as by a platform.
  Task<std::string> locate(std::string name, std::string last) override {
    if (name.contains('@')) co_return last;
    if (!co_await listens(admin::parse_nbd_uri(last).socket)) {
      Env& env = network_.env();
      if (env.now() > placing_at_) placing_at_ = env.now() + kPlatformDelay;
      if (std::ranges::any_of(sockets_, [](auto& host) { return host.second.empty(); })) {
        co_await env.sleep_until(placing_at_);
        lost_.push_back(name);
        co_return (co_await placings_.next()).at(name);
      }
    }
    pb::DiskInfoRequest request = about(name);
    request.set_brief(true);  // every desktop of a lost host asks ten times a second
    const pb::DiskInfo info = co_await admin_.call(admin::kDiskInfo, request);
    const std::string& owner = info.owner();
    if (owner.empty()) co_return last;
    if (!sockets_.contains(owner)) co_await hosts();
    const std::string socket = sockets_[owner];
    const auto is_last = [&](const pb::ClientInfo& client) {
      const pb::Attachment& attachment = client.attachment();
      return attachment.state() != pb::Attachment::ENDED &&
             last == admin::nbd_uri(meta::with_id(name, attachment.client().id()), socket);
    };
    if (std::ranges::any_of(info.clients(), is_last)) co_return last;
    std::string host = owner;
    if (socket.empty()) {
      // A socket on another machine is out of reach, so the disk has to come back to this one.
      const Names here = co_await hosts();
      host = here[network_.env().random() % here.size()];
    }
    co_return (co_await attach({name}, host)).at(0);
  }

  Task<std::vector<NodeCounters>> counters() override {
    const pb::ClusterStatus status = co_await admin_.call(admin::kStatus, {});
    std::vector<NodeCounters> nodes;
    for (const pb::NodeStatus& node : status.nodes()) {
      if (!node.up()) continue;
      nodes.push_back({node.name(), node.log().capacity_bytes(), node.log_device_written_bytes(),
                       node.pool_device_written_bytes(), node.pool().used_bytes()});
    }
    co_return nodes;
  }

  Task<uint64_t> node_reads() override {
    const Names ours = co_await hosts();
    const pb::ClusterStatus status = co_await admin_.call(admin::kStatus, {});
    uint64_t reads = 0;
    for (const pb::HostStatus& host : status.hosts()) {
      if (std::ranges::count(ours, host.name()) == 0) continue;
      const pb::Figures figures =
          co_await network_.peer(host.address()).call(cluster::kFigures, {}, kFiguresPatience);
      reads += figures.host().cache().node_reads();
    }
    co_return reads;
  }

  Task<bool> restart_hosts() override {
    return compute(network_.env(),
                   [setting = setting_] { return restart_dev_hosts(setting->config); });
  }

  Task<Space> space() override {
    const pb::ClusterStatus status = co_await admin_.call(admin::kStatus, {});
    co_return Space{status.pool().capacity_bytes(), status.pool().used_bytes(), status.copies()};
  }

  Task<uint64_t> unsettled_bytes() override {
    const pb::ClusterStatus status = co_await admin_.call(admin::kStatus, {});
    uint64_t bytes = 0;
    for (const pb::NodeStatus& node : status.nodes()) {
      if (!node.up()) continue;
      const pb::Figures figures =
          co_await network_.peer(node.pool_address()).call(cluster::kFigures, {}, kFiguresPatience);
      bytes += figures.pool().unsettled_bytes();
    }
    co_return bytes;
  }

  std::vector<Watched> processes() override {
    std::vector<Watched> running;
    for (const dev::Process& process : dev::processes(setting_->config)) {
      if (process.pid) running.push_back({process.role, *process.pid});
    }
    return running;
  }

  bool trims_to_zeros() const override { return true; }

  DiskMaker* maker() override { return this; }

  Task<> create(std::string name, uint64_t size) override {
    pb::CreateDiskRequest request;
    request.set_name(name);
    request.set_size(size);
    co_await admin_.call(admin::kCreateDisk, request);
  }

  Task<> snapshot(std::string name) override {
    pb::SnapshotRequest request;
    request.set_snapshot(name);
    co_await admin_.call(admin::kCreateSnapshot, request);
  }

  Task<> remove_snapshot(std::string name) override {
    return remove(admin::kRemoveSnapshots, {std::move(name)});
  }

  Task<Names> clone(std::string snapshot, std::string stem, uint32_t count) override {
    pb::CloneRequest request;
    request.set_snapshot(snapshot);
    request.set_name(stem);
    request.set_count(count);
    const pb::CloneReply reply = co_await admin_.call(admin::kClone, request);
    co_return Names(reply.names().begin(), reply.names().end());
  }

  Task<> detach(Names names) override {
    auto request = naming<pb::DetachRequest>(names);
    request.set_force(true);  // a host may not have noticed yet that its client has gone
    admin::require_success(co_await admin_.call(admin::kDetach, request));
  }

  // A storm that stopped early may have left commands on their way, which add to the list.
  Task<> remove_all(std::string prefix) override {
    pb::ListDisksRequest request;
    request.set_prefix(prefix);
    for (int sweeps = 1;; ++sweeps) {
      const pb::DiskList list = co_await admin_.call(admin::kListDisks, request);
      if (list.disks().empty()) co_return;
      const Result<> removed = co_await attempt(remove_listed(list));
      if (removed) continue;
      if (sweeps >= kMostSweeps || removed.error().code() == Code::kUnavailable) unwrap(removed);
    }
  }

 private:
  using Uris = std::map<std::string, std::string>;  // by disk

  pb::AttachRequest attaching(const Names& names) const {
    auto request = naming<pb::AttachRequest>(names);
    request.set_needs_id(true);
    // Every desktop is this process, which must be let back to a host that lost its disk.
    for (const ProcessName& process : lineage_)
      *request.add_requesters() = meta::to_record(process);
    return request;
  }

  Task<bool> listens(std::string socket) {
    co_return (co_await attempt(network_.env().connect(std::move(socket)))).has_value();
  }

  // One call spreads them over the hosts that still run here.
  Task<Uris> place_lost_disks() {
    pb::AttachRequest request = attaching(std::exchange(lost_, {}));
    Names running;
    for (const auto& [host, socket] : Uris(sockets_)) {
      if (!socket.empty() && co_await listens(socket)) running.push_back(host);
    }
    if (running.empty()) throw Error(Code::kUnavailable, "no host runs on this machine");
    for (int i = 0; i < request.names_size(); ++i) request.add_hosts(running[i % running.size()]);
    const pb::Outcomes outcomes = co_await admin_.call(admin::kAttach, request);
    admin::require_success(outcomes);
    Uris uris;
    for (int i = 0; i < request.names_size(); ++i)
      uris[request.names(i)] = outcomes.outcomes(i).uri();
    co_return uris;
  }

  Task<> remove_listed(const pb::DiskList& list) {
    Names disks;
    Names attached;
    Names snapshots;
    for (const pb::DiskInfo& disk : list.disks()) {
      disks.push_back(disk.name());
      if (!disk.owner().empty()) attached.push_back(disk.name());
      if (disk.snapshots() == 0) continue;
      const pb::SnapshotList own = co_await admin_.call(admin::kListSnapshots, about(disk.name()));
      for (const auto& each : own.snapshots()) snapshots.push_back(disk.name() + "@" + each.name());
    }
    if (!attached.empty()) co_await detach(attached);
    co_await remove(admin::kRemoveSnapshots, snapshots);
    co_await remove(admin::kRemoveDisks, disks);
  }

  static pb::DiskInfoRequest about(const std::string& name) {
    pb::DiskInfoRequest request;
    request.set_name(name);
    return request;
  }

  Task<> remove(rpc::Method<pb::RemoveRequest, pb::Outcomes> method, Names names) {
    if (names.empty()) co_return;
    auto request = naming<pb::RemoveRequest>(names);
    request.set_skip_trash(true);
    request.set_force(true);
    admin::require_success(co_await admin_.call(method, request));
  }

  // Whether the storm may use the host's socket.
  bool near(const pb::HostStatus& host) const {
    const auto& [config, handshake, named, shard, shards] = *setting_;
    if (!named.empty()) return std::ranges::find(named, host.name()) != named.end();
    // Machines that were set up alike have sockets of the same path.
    std::error_code unreachable;
    return std::filesystem::exists(std::filesystem::path(host.socket()).parent_path(),
                                   unreachable) &&
           (config.hosts.empty() || std::ranges::find(config.hosts, host.name(),
                                                      &host::Options::name) != config.hosts.end());
  }

  std::shared_ptr<const Setting> setting_;
  rpc::Network network_;
  admin::Client admin_;
  const std::vector<ProcessName> lineage_ = os::lineage();
  std::map<std::string, std::string> sockets_;  // by host; empty if out of reach
  Time placing_at_ = Time::min();
  Names lost_;
  SingleFlight<Uris> placings_{
      network_.env(), [this] { return place_lost_disks(); }, {.at_once = 8}};
  SingleFlight<Names> listings_{network_.env(), [this] { return list_hosts(); }};
};

}  // namespace

SiteFactory cluster_site(const config::Config& config, Site::Names hosts, uint32_t shard,
                         uint32_t shards) {
  const auto setting = std::make_shared<const Setting>(config, std::move(hosts), shard, shards);
  return [setting](Env& env) { return std::make_unique<ClusterSite>(env, setting); };
}

}  // namespace millpond::bench
