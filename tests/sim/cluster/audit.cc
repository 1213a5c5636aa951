#include "sim/cluster/audit.h"

#include <fmt/format.h>

#include "protocol/cluster/level.h"
#include "protocol/images/images.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/flattening.h"
#include "protocol/meta/keys.h"
#include "sim/checker/clients.h"
#include "sim/cluster/workload.h"

namespace millpond::sim {

namespace {

constexpr Duration kPatience = 3min;
constexpr Duration kGuestPatience = 30s;
constexpr Duration kReapingPromise = 40s;
constexpr Duration kRecheckInterval = 300ms;
constexpr const char* kOldHost = "old";

// Repeats `check` until it stops throwing.
Task<> eventually(Stage& stage, std::function<Task<>()> check, Duration patience = kPatience) {
  const Time deadline = stage.env.now() + patience;
  for (;;) {
    const Result<> result = co_await attempt(with_timeout(stage.env, kPatience, check()));
    if (result) co_return;
    if (stage.env.now() > deadline) throw Error(result.error());
    co_await stage.env.sleep(kRecheckInterval);
  }
}

bool mentions(const pb::ClusterStatus& status, std::string_view words) {
  return std::ranges::any_of(status.problems(), [&](const pb::Problem& one) {
    return one.what().contains(words) || one.why().contains(words);
  });
}

Task<> require_rekeying(Stage& stage) {
  const pb::ClusterStatus status = co_await stage.admin.call(admin::kStatus, {});
  const bool has_all = std::ssize(stage.cluster.members(Role::kManager)) == stage.plan.managers;
  if (mentions(status, has_all ? "master key" : "former master key")) {
    throw Error(Code::kUnavailable, "the former master key is still in use");
  }
}

Task<> require_health(Stage& stage) {
  const pb::ClusterStatus status = co_await stage.admin.call(admin::kStatus, {});
  const auto up = [](const auto& members) {
    return static_cast<size_t>(std::ranges::count_if(members, [](auto& one) { return one.up(); }));
  };
  size_t drives = 0;
  for (const Member* node : stage.cluster.members(Role::kNode)) drives += node->drives.size();
  if (up(status.nodes()) != drives ||
      up(status.hosts()) != stage.cluster.members(Role::kHost).size()) {
    throw Error(Code::kUnavailable, "{} nodes and {} hosts are up", up(status.nodes()),
                up(status.hosts()));
  }
  // A pool that is full has no room to rebuild lost copies in.
  const bool lacks_room = mentions(status, "no other node has room") ||
                          mentions(status, "writes are refused") ||
                          (mentions(status, "the others have room for") &&
                           mentions(status, "could not all be rebuilt"));
  const bool excused = status.health() == "degraded" && stage.plan.pool_may_fill &&
                       !stage.emptied && lacks_room && !mentions(status, "are being rebuilt");
  if (status.health() == "ok" || excused) co_return;
  std::string problems;
  for (const pb::Problem& problem : status.problems()) {
    problems += fmt::format("; {} ({})", problem.what(), problem.why());
  }
  throw Error(Code::kUnavailable, "health is {}{}", status.health(), problems);
}

Task<> read_export(Stage& stage, Target target) {
  Guest guest(stage, target);
  const auto deadline = [&] { return stage.env.now() + kGuestPatience; };
  const std::optional<uint64_t> size = co_await guest.connected(deadline());
  if (size) {
    for (const Request& window : windows_of(stage.plan, *size)) guest.submit(window);
    if (co_await guest.drain(0, deadline()) && !target.snapshot) {
      guest.submit({nbd::kCmdWrite, 0, kBlockBytes});
    }
  }
  if (!size || !co_await guest.drain(0, deadline())) {
    throw Error(Code::kUnavailable, "{}", guest.trouble());
  }
}

Task<> require_attached(Task<std::optional<Target>> attach, Target& target) {
  const std::optional<Target> given = co_await attach;
  if (!given)
    throw Error(Code::kUnavailable, "d{} cannot be attached to host{}", target.disk, target.host);
  target = *given;
}

Task<> attach_and_read(Stage& stage, Operator& people, Target target) {
  co_await eventually(stage, [&] {
    return require_attached(target.snapshot ? people.attach_snapshot(*target.snapshot, target.host)
                                            : people.attach(target.disk, target.host, true),
                            target);
  });
  co_await read_export(stage, target);
}

Task<> remove_old_host(Stage& stage) {
  pb::MemberRequest request;
  request.set_name(kOldHost);
  const auto removed = co_await attempt(stage.admin.call(admin::kRemoveHost, request));
  if (!removed && removed.error().code() != Code::kNotFound) throw Error(removed.error());
}

Task<> require_conversion(Stage& stage) {
  const pb::ClusterStatus status = co_await stage.admin.call(admin::kStatus, {});
  if (status.unencrypted_bytes() == 0 && status.unwiped_nodes() == 0) co_return;
  throw Error(Code::kUnavailable, "{} bytes are not encrypted, and {} nodes not wiped",
              status.unencrypted_bytes(), status.unwiped_nodes());
}

Task<> require_no_flattening(Stage& stage) {
  meta::Reader reader({stage.env, stage.cluster.store()});
  const auto running = co_await reader.list(meta::flattenings());
  if (!running.empty())
    throw Error(Code::kBusy, "still flattening: {}", running[0].record.ShortDebugString());
}

Task<> require_no_faults(Stage& stage) {
  const pb::CheckReport report = co_await stage.admin.call(admin::kCheck, {});
  if (report.faults().empty()) co_return;
  // Guests may fill the pool while a node is only away, before anything is set aside for its
  // copies.
  if (stage.plan.pool_may_fill && report.faults_size() == 1 &&
      report.faults(0).contains("not rebuilt yet") &&
      mentions(co_await stage.admin.call(admin::kStatus, {}), "no other node has room")) {
    co_return;
  }
  throw Error(Code::kDamaged, "check found: {}", fmt::join(report.faults(), "; "));
}

Task<> remove_all(Stage& stage) {
  const pb::DiskList list = co_await stage.admin.call(admin::kListDisks, {});
  pb::RemoveRequest disks;
  pb::RemoveRequest snapshots;
  pb::DetachRequest behind_proxies;
  behind_proxies.set_force(true);
  const std::set<std::string> held = Clients(stage.history).disks_held_unseen(stage.tick());
  for (const pb::DiskInfo& disk : list.disks()) {
    disks.add_names(disk.name());
    if (held.contains(disk.name())) behind_proxies.add_names(disk.name());
    pb::DiskInfoRequest query;
    query.set_name(disk.name());
    const pb::SnapshotList taken = co_await stage.admin.call(admin::kListSnapshots, query);
    for (const pb::SnapshotInfo& snapshot : taken.snapshots()) {
      snapshots.add_names(disk.name() + "@" + snapshot.name());
    }
  }
  admin::require_success(co_await stage.admin.call(admin::kDetach, behind_proxies));
  // Nobody can see a reader exit that is remote, or behind a proxy.
  pb::RemoveRequest unseen;
  unseen.set_force(true);
  const pb::Outcomes removals = co_await stage.admin.call(admin::kRemoveSnapshots, snapshots);
  for (const pb::Outcome& each : removals.outcomes()) {
    if (each.code() == 0) continue;
    if (!each.error().contains("may reconnect") || each.error().contains("by guest"))
      admin::require_success(removals);
    unseen.add_names(each.name());
  }
  admin::require_success(co_await stage.admin.call(admin::kRemoveSnapshots, unseen));
  admin::require_success(co_await stage.admin.call(admin::kRemoveDisks, disks));
}

Task<> require_empty(Stage& stage) {
  pb::ReadRequest request;
  request.add_ranges()->set_end("\xff");
  const pb::ReadReply reply = stage.cluster.store().read_now(request);
  for (const pb::Entry& entry : reply.results(0).entries()) {
    for (const std::string& prefix :
         {meta::disks().text, meta::disk_names().text, meta::layers().text,
          meta::all_snapshots().text, meta::all_owned().text, images::records().text,
          images::all_parts().text, meta::flattenings().text}) {
      if (entry.key().starts_with(prefix)) throw Error(Code::kBusy, "{} is left", entry.key());
    }
  }
  const pb::ClusterStatus status = co_await stage.admin.call(admin::kStatus, {});
  if (status.pool().used_bytes() != 0) {
    throw Error(Code::kBusy, "{} bytes are left in the pool", status.pool().used_bytes());
  }
}

}  // namespace

Task<> await_health(Stage& stage) {
  return eventually(stage, [&] { return require_health(stage); });
}

Task<> await_reaping(Stage& stage, const Transfers& transfers) {
  co_await eventually(stage, [&] { return transfers.require_tidy(); }, kReapingPromise);
  transfers.require_finished_kept();
}

Task<> read_everything(Stage& stage, Operator& people) {
  std::vector<Task<>> readers;
  const auto read = [&](size_t disk, std::optional<size_t> snapshot) {
    readers.push_back(
        attach_and_read(stage, people, {disk, snapshot, stage.random.below(stage.plan.hosts)}));
  };
  for (const size_t disk : people.disks()) read(disk, std::nullopt);
  for (const size_t snapshot : people.snapshots()) {
    read(stage.history.snapshots[snapshot].disk, snapshot);
  }
  return run_all(stage.env, std::move(readers));
}

void hold_back_upgrade(Stage& stage, uint32_t level) {
  pb::Host old;
  old.set_name(kOldHost);
  old.set_level(level);
  pb::Cluster cluster;
  cluster.set_id(meta::new_id(stage.env));
  cluster.set_copies(stage.plan.copies);
  MemoryStore& store = stage.cluster.store();
  cluster.set_store_id(store.read_now({}).store_id());
  pb::CommitRequest commit;
  commit.add_compares()->set_key(meta::cluster_key().text);
  const auto put = [&](const std::string& key, const auto& record) {
    pb::Entry& entry = *commit.add_puts();
    entry.set_key(key);
    entry.set_value(meta::encode_value(1, record));
  };
  put(meta::cluster_key().text, cluster);
  put((meta::hosts() / old.name()).text, old);
  std::ranges::for_each(*commit.mutable_puts(), meta::add_checksum);
  CHECK(store.commit_now(commit).applied());
}

Task<> finish_upgrade(Stage& stage) {
  co_await stage.env.sleep(1ms * stage.random.between(0, stage.plan.chaos / 1ms));
  co_await eventually(stage, [&] { return remove_old_host(stage); });
}

Task<> await_conversion(Stage& stage) {
  return eventually(stage, [&stage] { return require_conversion(stage); });
}

Task<> await_rekeying(Stage& stage) {
  return eventually(stage, [&stage] { return require_rekeying(stage); });
}

Task<> check_copies(Stage& stage) {
  if (!stage.plan.pool_may_fill)
    co_await eventually(stage, [&] { return require_no_flattening(stage); });
  co_await eventually(stage, [&] { return require_no_faults(stage); });
}

Task<> delete_everything(Stage& stage) {
  co_await eventually(stage, [&] { return remove_all(stage); });
  co_await eventually(stage, [&] { return require_empty(stage); });
  stage.emptied = true;
  co_await await_health(stage);
}

}  // namespace millpond::sim
