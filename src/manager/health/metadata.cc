#include "manager/health/metadata.h"

#include <set>

#include "manager/health/problems.h"
#include "protocol/meta/last_backup.h"
#include "runtime/base/address.h"

namespace millpond::manager {

// A cluster with fewer than three machines has nowhere to put two more, and could never be ok.
void judge_lone_member(pb::ClusterStatus& status, const Roster::Records& records) {
  if (status.etcd_members_size() != 1) return;
  std::set<std::string> machines{std::string(host_of(status.etcd_members(0).address()))};
  for (const pb::Node& node : records.nodes) machines.emplace(host_of(node.log_address()));
  for (const auto& [name, host] : records.hosts) machines.emplace(host_of(host.address()));
  add(status, machines.size() < 3 ? pb::Problem::WARNING : pb::Problem::DEGRADED,
      "no member of etcd may stop",
      "it has only one, and with that one's drive every disk would be lost",
      "add two members on other machines: give each an [etcd.NAME] table in every machine's "
      "configuration, `millpond invite` it and start its etcd. docs/etcd.md has the steps");
}

// Any busy cluster soon frees some data, so only a conversion is worth a warning.
Task<> judge_backup(pb::ClusterStatus& status, meta::Client meta) {
  meta::Reader reader(meta, meta::Urgency::kUrgent);
  const auto found = co_await attempt(reader.get(meta::last_backup_key()));
  if (!found) co_return;
  const pb::LastBackup backup = found->value_or(meta::Versioned<pb::LastBackup>{}).record;
  status.set_metadata_backup_time_seconds(backup.taken_at());
  status.set_metadata_backup_outdated(backup.wear() != pb::LastBackup::NONE);
  if (backup.wear() != pb::LastBackup::CONVERTED) co_return;
  add(status, pb::Problem::WARNING, "no backup of the metadata can restore the disks",
      "their data has been moved since, by its conversion",
      "run `millpond metadata backup` once that has ended");
}

}  // namespace millpond::manager
