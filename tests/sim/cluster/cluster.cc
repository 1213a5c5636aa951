#include "sim/cluster/cluster.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "host/role/host.h"
#include "manager/role/manager.h"
#include "node/role/node.h"
#include "protocol/meta/keys.h"
#include "protocol/meta/value.h"
#include "runtime/base/probe.h"
#include "sim/world/remote_store.h"

namespace millpond::sim {

namespace {

constexpr Duration kRestartDelay = 500ms;

std::string member_name(Role role, size_t index) {
  constexpr std::array kRoles{"node", "host", "manager"};
  return fmt::format("{}{}", kRoles[std::to_underlying(role)], index);
}

template <class Record>
void log_put(const pb::Entry& put, const meta::Prefix<Record>& prefix) {
  if (!put.key().starts_with(prefix.text)) return;
  Record record;
  meta::decode_value(put, record);
  if constexpr (std::same_as<Record, pb::Layer>) record.clear_map();
  spdlog::debug("  {} = {}", put.key(), record.ShortDebugString());
}

void log_commit(Revision revision, const pb::CommitRequest& commit) {
  spdlog::debug("etcd is at revision {}", revision);
  for (const std::string& key : commit.erases()) spdlog::debug("  {} is erased", key);
  for (const pb::Entry& put : commit.puts()) {
    log_put(put, meta::disks());
    log_put(put, meta::layers());
    log_put(put, meta::all_snapshots());
    log_put(put, meta::groups());
    log_put(put, meta::nodes());
  }
}

}  // namespace

Cluster::Cluster(World& world, const Plan& plan) : world_(world), plan_(plan) {
  store_.on_commit = [this](const pb::CommitRequest& commit) {
    if (spdlog::should_log(spdlog::level::debug)) log_commit(store_.revision(), commit);
    committed_.notify_all();
  };
  for (int i = 0; i < plan.managers; ++i) add(Role::kManager);
  for (int i = 0; i < plan.nodes; ++i) add(Role::kNode);
  for (int i = 0; i < plan.hosts; ++i) add(Role::kHost);
}

Member& Cluster::add(Role role) {
  const size_t index = std::ranges::count(members_, role, &Member::role);
  Member& member = members_.emplace_back(
      Member{.role = role, .process = world_.process(member_name(role, index))});
  if (role == Role::kNode) {
    member.log().on_durable = member.pool().on_durable =
        std::bind_front(&Cluster::note_durable, this, members_.size() - 1);
  }
  start(member);
  return member;
}

void Cluster::start(Member& member) { member.process.spawn(supervise(member)); }

std::vector<Member*> Cluster::members() {
  std::vector<Member*> found;
  for (Member& member : members_) {
    if (!member.retired) found.push_back(&member);
  }
  return found;
}

std::vector<Member*> Cluster::members(Role role) {
  std::vector<Member*> found = members();
  std::erase_if(found, [&](const Member* member) { return member->role != role; });
  return found;
}

std::string Cluster::host_name(size_t index) { return member_name(Role::kHost, index); }

std::string Cluster::socket_of(const std::string& host) { return "/run/" + host; }

std::vector<std::string> Cluster::manager_addresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(plan_.managers);
  for (int i = 0; i < plan_.managers; ++i)
    addresses.push_back(member_name(Role::kManager, i) + ":1");
  return addresses;
}

Task<> Cluster::supervise(Member& member) {
  for (;;) {
    const Result<> result = co_await attempt(run_role(member));
    if (!result) {
      // Only its own drives may stop a role. An operator replaces those that it cannot start from.
      if (!member.damaged && !member.retired) throw Error(result.error());
      probe("sim.node_gave_up");
      spdlog::warn("stopped: {}", result.error().what());
      if (result.error().code() == Code::kDamaged || result.error().code() == Code::kInvalid) {
        member.log().wipe();
        member.pool().wipe();
      }
    }
    co_await member.process.env().sleep(kRestartDelay);
  }
}

Task<> Cluster::run_role(Member& member) {
  rpc::Network network(member.process.env(), handshake_);
  const std::string address = member.name() + ":1";
  if (member.role == Role::kNode) {
    co_await run_node(member, network);
  } else if (member.role == Role::kHost) {
    member.stop = {};
    co_await host::serve(network,
                         {.name = member.name(),
                          .managers = manager_addresses(),
                          .address = address,
                          .socket = socket_of(member.name()),
                          .memory_bytes = plan_.host_bytes},
                         member.stop);
  } else {
    RemoteStore store(store_, member.process, store_process());
    co_await manager::serve(network, store,
                            {.address = address,
                             .managers = manager_addresses(),
                             .copies = static_cast<uint32_t>(plan_.copies),
                             .repair_delay = plan_.repair_delay});
  }
}

Task<> Cluster::run_node(Member& member, rpc::Network& network) {
  return node::serve(network, {.name = member.name(),
                               .managers = manager_addresses(),
                               .domain = member.name(),
                               .address = member.name() + ":10",
                               .drives = {{.name = member.name(),
                                           .log_path = "log",
                                           .pool_path = "pool",
                                           .log_bytes = plan_.log_bytes,
                                           .pool_bytes = plan_.pool_bytes,
                                           .log_address = member.name() + ":1",
                                           .pool_address = member.name() + ":2"}},
                               .shards = 2,
                               .cache_bytes = plan_.cache_bytes,
                               .destage_limit = plan_.destage_limit});
}

void Cluster::note_durable(size_t node, ByteSpan block) {
  // Garbage from a torn write could pass for any stamp.
  constexpr Stamp kMostStamps = 1 << 20;
  for (const Stamp stamp : find_stamps(block)) {
    if (stamp >= kMostStamps) continue;
    if (stamp >= holders_.size()) holders_.resize(stamp + 1);
    holders_[stamp] |= uint64_t{1} << node;
  }
}

int Cluster::durable_copies(Stamp stamp) const {
  return stamp < holders_.size() ? std::popcount(holders_[stamp]) : 0;
}

}  // namespace millpond::sim
