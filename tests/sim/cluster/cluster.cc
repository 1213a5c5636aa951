#include "sim/cluster/cluster.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "host/role/host.h"
#include "manager/role/manager.h"
#include "manager/store/rebased_store.h"
#include "node/role/node.h"
#include "protocol/keys/keystore.h"
#include "protocol/keys/names.h"
#include "protocol/keys/secret.h"
#include "protocol/meta/attachments.h"
#include "protocol/meta/keys.h"
#include "protocol/meta/value.h"
#include "runtime/base/probe.h"
#include "sim/cluster/unlogged_change.h"
#include "sim/world/remote_store.h"
#include "sim/world/socket.h"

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

bool is_part_of_recovery(const pb::CommitRequest& commit) {
  return commit.compares_size() == 1 && commit.compares(0).key() == manager::recovery_key().text &&
         commit.compares(0).revision() != 0;
}

manager::MasterKey master_key_of(const Member& member) {
  if (!member.master_key) throw Error(Code::kNotFound, "its file is gone");
  return {.secret = *member.master_key, .former = member.former_master_key};
}

// Only its own drives may stop a role. An operator erases those that it cannot start from.
void answer_stop(const Member& member, size_t drive, const Error& error) {
  if (!member.damaged && !member.retired) throw Error(error);
  probe("sim.node_gave_up");
  if (error.code() != Code::kDamaged && error.code() != Code::kInvalid) return;
  if (member.log(drive).is_open() || member.pool(drive).is_open()) return;
  member.log(drive).wipe();
  member.pool(drive).wipe();
}

// What an operator does for a node while it runs.
Task<> tend(Member& node) {
  Env& env = node.process.env();
  for (std::vector<node::DriveOptions> taken = node.drives;;) {
    co_await node.reconfigured.wait_until(env.now() + kRestartDelay);
    if (std::exchange(taken, node.drives) != node.drives) {
      co_await node.controls.call_once_served(
          env, [taken](node::Controls& running) { running.set_drives(taken); });
    }
    for (size_t i = 0; taken.size() > 1 && i < taken.size(); ++i) {
      const auto error = co_await node.controls.call_once_served(
          env,
          [name = taken[i].name](node::Controls& running) { return running.stopped_by(name); });
      if (error) answer_stop(node, i, *error);
    }
  }
}

}  // namespace

std::vector<Drive*> Member::files() const {
  std::vector<Drive*> all;
  for (size_t i = 0; i < drives.size(); ++i) all.insert(all.end(), {&log(i), &pool(i)});
  return all;
}

Cluster::Cluster(World& world, const Plan& plan) : world_(world), plan_(plan) {
  store_.on_commit = [this](const pb::CommitRequest& commit) {
    if (spdlog::should_log(spdlog::level::debug)) log_commit(store_.revision(), commit);
    // Only in runs whose guests are judged too. Other tests change records by hand.
    const bool is_judged = durable_writes_ && !is_part_of_recovery(commit);
    const std::string name = is_judged ? find_unlogged_change(store_, commit) : "";
    if (!name.empty()) {
      panic(fmt::format("a commit has changed {}, with no entry in the audit log", name));
    }
    for (const pb::Entry& put : commit.puts()) {
      if (!durable_writes_ || !put.key().starts_with(meta::disks().text)) continue;
      pb::Disk disk;
      meta::decode_value(put, disk);
      durable_writes_->note_disk(disk.id());
    }
    committed_.notify_all();
  };
  for (int i = 0; i < plan.managers; ++i) add(Role::kManager);
  for (int i = 0; i < plan.nodes; ++i) add(Role::kNode);
  for (int i = 0; i < plan.hosts; ++i) add(Role::kHost);
}

Member& Cluster::add(Role role, std::optional<int> rack) {
  const size_t index = std::ranges::count(members_, role, &Member::role);
  Member& member = members_.emplace_back(role, world_.process(member_name(role, index)));
  member.rack =
      rack.value_or(static_cast<int>(plan_.racks == 0 ? members_.size() - 1 : index % plan_.racks));
  for (int i = 0; role == Role::kNode && i <= plan_.more_drives; ++i) add_drive(member);
  if (role == Role::kHost && plan_.has_credentials) issue_credential(member.name());
  start(member);
  return member;
}

void Cluster::issue_credential(const std::string& host, uint64_t serial) {
  handshake_.process_at = [](const Stream& stream) { return Socket::other_end(stream).name(); };
  handshake_.credentials[host] = {host, serial};
  if (!plan_.allows_all) return;
  pb::Allowance allowance;
  allowance.set_host(host);
  allowance.add_patterns("*");
  pb::CommitRequest commit;
  pb::Entry& put = *commit.add_puts();
  put.set_key((meta::allowances() / host).text);
  put.set_value(meta::encode_value(0, allowance));
  store_.commit_now(commit);
}

void Cluster::add_drive(Member& node) {
  const size_t number = node.drives.size();
  node::DriveOptions& drive = node.drives.emplace_back(node::DriveOptions{
      .name = node.name(), .log_bytes = plan_.log_bytes, .pool_bytes = plan_.pool_bytes});
  drive.allocates_for_log = plan_.allocates_for_log;
  if (number == 0) {
    drive.log_address = node.name() + ":1";
    drive.pool_address = node.name() + ":2";
  }
  const std::string suffix = number == 0 ? "" : fmt::format(".{}", number);
  drive.name += suffix;
  fit_blank_drive(node, number, suffix);
}

void Cluster::replace_drive(Member& node, size_t drive) {
  fit_blank_drive(node, drive, fmt::format(".{}.at{}", drive, world_.now().count()));
}

void Cluster::fit_blank_drive(Member& node, size_t drive, const std::string& suffix) {
  node.drives[drive].log_path = "log" + suffix;
  node.drives[drive].pool_path = "pool" + suffix;
  node.log(drive).on_durable = node.pool(drive).on_durable =
      std::bind_front(&Cluster::note_durable, this, node.rack);
  node.reconfigured.notify_all();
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

std::vector<Member*> Cluster::members_of_rack(int rack) {
  std::vector<Member*> found = members();
  std::erase_if(found, [&](const Member* member) { return member->rack != rack; });
  return found;
}

std::string Cluster::host_name(size_t index) { return member_name(Role::kHost, index); }

std::string Cluster::socket_of(const std::string& host) { return "/run/" + host; }

std::vector<std::string> Cluster::manager_addresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(plan_.managers);
  for (int i = 0; i < plan_.managers; ++i)
    addresses.push_back(address_of(member_name(Role::kManager, i)));
  return addresses;
}

std::optional<pb::Attachment> Cluster::find_attachment(const std::string& name) const {
  for (const pb::Disk& disk : store_.records(meta::disks())) {
    for (const pb::Attachment& one : disk.attachments()) {
      if (meta::is_live(disk, one) && meta::export_name(disk, one) == name) return one;
    }
  }
  return std::nullopt;
}

Task<> Cluster::supervise(Member& member) {
  for (;;) {
    const Result<> result = co_await attempt(run_role(member));
    if (!result) {
      spdlog::warn("stopped: {}", result.error().what());
      answer_stop(member, 0, result.error());
    }
    co_await member.process.env().sleep(kRestartDelay);
  }
}

Task<> Cluster::run_role(Member& member) {
  rpc::Network network(member.process.env(), handshake_for(member.process));
  const std::string address = address_of(member.name());
  if (member.role == Role::kNode) {
    co_await run_node(member, network);
  } else if (member.role == Role::kHost) {
    member.stop = {};
    host::Options options{.name = member.name(),
                          .managers = manager_addresses(),
                          .address = address,
                          .socket = socket_of(member.name()),
                          .memory_bytes = plan_.host_bytes,
                          .cache_path = plan_.host_cache_bytes == 0 ? "" : "cache",
                          .cache_bytes = plan_.host_cache_bytes};
    options.confirm_reads = plan_.confirm_reads;
    options.unused_stay = plan_.unused_stay;
    options.loops = {
        .most = 1 + plan_.more_loops, .disks = 1 + plan_.more_disks_a_loop, .calm = 1s};
    if (plan_.restlessness > 0) {
      options.loops.steer = [this](DiskId /*disk*/) -> std::optional<size_t> {
        if (!world_.random().chance(plan_.restlessness)) return std::nullopt;
        return world_.random().below(1 + plan_.more_loops);
      };
      // The rest of its memory comes and goes too.
      options.spare_memory = [this] {
        return static_cast<int64_t>(world_.random().below(2 * kMiB) - kMiB);
      };
    }
    co_await host::serve(network, std::move(options), member.stop);
  } else {
    RemoteStore store(store_, member.process, store_process());
    co_await manager::serve(
        network, store,
        {.address = address,
         .managers = manager_addresses(),
         .copies = static_cast<uint32_t>(plan_.copies),
         .repair_delay = plan_.repair_delay,
         .cold_after = plan_.cold_after,
         .keep_rebuild_room = plan_.keeps_rebuild_room,
         .was_founded = member.knows_cluster,
         .note_founded = [&member] { member.knows_cluster = true; },
         .memo = member.memo,
         .store_memo = [&member](const std::string& memo) { member.memo = memo; },
         .master_key = std::bind_front(master_key_of, std::cref(member)),
         .open_segments = plan_.open_segments});
  }
}

Task<> Cluster::run_node(Member& member, rpc::Network& network) {
  member.started = world_.now();
  const std::string domain = plan_.racks == 0 ? member.name() : fmt::format("rack{}", member.rack);
  std::vector<Task<>> tasks;
  tasks.push_back(node::serve(network,
                              {.name = member.name(),
                               .managers = manager_addresses(),
                               .domain = domain,
                               .address = member.name() + ":10",
                               .drives = member.drives,
                               .shards = 1 + plan_.more_shards,
                               .thread_pairs = 1 + plan_.more_thread_pairs,
                               .cache_bytes = plan_.cache_bytes,
                               .destage_limit = plan_.destage_limit},
                              member.controls));
  tasks.push_back(tend(member));
  return run_all(network.env(), std::move(tasks));
}

void Cluster::note_durable(int rack, ByteSpan block) {
  if (durable_writes_) durable_writes_->note_durable(rack, block);
}

packing::Key Cluster::key_of(DiskId disk, uint32_t tenant) {
  static const keys::TenantKeys kTenantKeys = keys::unwrap_keys(
      second_master_key(), keys::second_keystore(true_master_key(), second_master_key()));
  packing::Key key{{disk, tenant}};
  std::ranges::copy(keys::derive_key(kTenantKeys.at(tenant), keys::stored(key.name)).secret(),
                    key.secret.begin());
  return key;
}

DurableWrites& Cluster::durable_writes() {
  if (!durable_writes_) durable_writes_.emplace(key_of);
  return *durable_writes_;
}

}  // namespace millpond::sim
