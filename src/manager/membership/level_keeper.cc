#include "manager/membership/level_keeper.h"

#include "protocol/cluster/level.h"
#include "protocol/meta/keys.h"
#include "protocol/meta/value.h"

namespace millpond::manager {
namespace {

constexpr Duration kRecordAgainAfter = 1s;

template <class Record>
std::optional<Record> record_in(const pb::Entry& entry, const meta::Prefix<Record>& prefix) {
  if (!entry.key().starts_with(prefix.text)) return std::nullopt;
  Record record;
  meta::decode_value(entry, record);
  return record;
}

// kInvalid is the one failure of a commit that its sender does not try again.
Error too_old(std::string_view role, const std::string& name) {
  return {Code::kInvalid,
          "{} {} runs an older millpond than the rest of the cluster, and cannot read what "
          "they have stored: upgrade it to their version",
          role, name};
}

}  // namespace

LevelKeeper::LevelKeeper(Env& env, meta::Store& store, Roster& roster, Overview& overview)
    : meta_{env, store}, roster_(roster), overview_(overview), tasks_(env) {
  tasks_.spawn(keep_on_record());
}

void LevelKeeper::check(const pb::Heartbeat& heartbeat) {
  if (roster_.records().cluster.level() >= cluster::kOwnLevel) return;
  const pb::Host* host = roster_.host(heartbeat.host().name());
  if (host != nullptr && host->level() < cluster::kOldestLevel &&
      host->session() == heartbeat.host().session()) {
    refused_hosts_.emplace(host->session(), host->name());
    throw too_old("host", host->name());
  }
  if (!heartbeat.has_log()) return;
  for (const pb::Node& node : roster_.records().nodes) {
    if (node.level() < cluster::kOldestLevel && node.boot() == heartbeat.log().boot()) {
      throw too_old("node", node.name());
    }
  }
}

// A commit does not name its sender, but a disk's record names its owner.
void LevelKeeper::check(const pb::CommitRequest& commit) const {
  for (const pb::Entry& entry : commit.puts()) {
    if (const auto node = record_in(entry, meta::nodes())) {
      check_level("node", node->name(), node->level());
    } else if (const auto host = record_in(entry, meta::hosts())) {
      check_level("host", host->name(), host->level());
      // A record that is only being changed, as by `host drain`, starts no host.
      const pb::Host* known = roster_.host(host->name());
      if (host->opens_by_name() && (known == nullptr || known->session() != host->session()))
        throw Error(Code::kInvalid, "host {} {}", host->name(), cluster::kOpensByName);
    } else if (!refused_hosts_.empty()) {
      const SessionId owner = record_in(entry, meta::disks()).value_or(pb::Disk()).owner_session();
      if (refused_hosts_.contains(owner)) throw too_old("host", refused_hosts_.at(owner));
    }
  }
}

void LevelKeeper::check_level(std::string_view role, const std::string& name,
                              uint32_t level) const {
  if (level >= cluster::kOwnLevel) return;
  if (roster_.records().revision == 0)
    throw Error(Code::kUnavailable, "the manager has just started");
  if (level < overview_.level()) throw too_old(role, name);
}

Task<> LevelKeeper::keep_on_record() {
  cluster::Directory& directory = overview_.directory();
  for (;; co_await directory.changed().wait_until(meta_.env.now() + kRecordAgainAfter)) {
    const uint32_t level = directory.view().level();
    if (level > roster_.records().cluster.level()) co_await attempt(record_level(level));
  }
}

Task<> LevelKeeper::record_level(uint32_t level) {
  meta::Reader reader(meta_, meta::Urgency::kUrgent);
  auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster || cluster->record.level() >= level) co_return;
  cluster->record.set_level(level);
  meta::Transaction transaction(meta_, meta::Urgency::kUrgent);
  transaction.expect(meta::cluster_key(), cluster->revision);
  transaction.put(meta::cluster_key(), cluster->record);
  co_await transaction.commit();
}

}  // namespace millpond::manager
