#include "manager/membership/old_programs.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "protocol/cluster/level.h"
#include "protocol/meta/keys.h"
#include "protocol/meta/value.h"
#include "runtime/rpc/old_release.h"

namespace millpond::manager {
namespace {

constexpr Duration kCallAgainAfter = 1s;
constexpr size_t kCallsAtOnce = 32;

template <class Record>
std::optional<Record> record_in(const pb::Entry& entry, const meta::Prefix<Record>& prefix) {
  if (!entry.key().starts_with(prefix.text)) return std::nullopt;
  Record record;
  meta::decode_value(entry, record);
  return record;
}

}  // namespace

OldPrograms::OldPrograms(rpc::Network& network, meta::Store& store, Roster& roster,
                         Overview& overview)
    : network_(network),
      meta_{network.env(), store},
      roster_(roster),
      overview_(overview),
      tasks_(network.env()) {
  tasks_.spawn(watch());
  tasks_.spawn(keep_level_on_record());
}

void OldPrograms::check(const pb::Heartbeat& heartbeat) const {
  if (!any_too_old_) return;
  check(std::to_string(heartbeat.host().session()));
  check(heartbeat.log().boot());
}

// A commit does not name its sender, but a disk's record names its owner.
void OldPrograms::check(const pb::CommitRequest& commit) const {
  for (const pb::Entry& entry : commit.puts()) {
    if (const auto node = record_in(entry, meta::nodes())) {
      check_level("node", node->name(), node->level());
    } else if (const auto host = record_in(entry, meta::hosts())) {
      check_level("host", host->name(), host->level());
    } else if (const auto disk = any_too_old_ ? record_in(entry, meta::disks()) : std::nullopt) {
      check(std::to_string(disk->owner_session()));
    }
  }
}

void OldPrograms::check(const Run& run) const {
  const auto found = programs_.find(run);
  if (found == programs_.end() || found->second.age != Program::Age::kTooOld) return;
  throw Error(Code::kDenied, "{} {}: {}", found->second.name, rpc::kOldRelease,
              rpc::kOldReleaseRemedy);
}

// kInvalid is the one failure of a commit that its sender does not try again.
void OldPrograms::check_level(std::string_view role, const std::string& name,
                              uint32_t level) const {
  if (level >= cluster::kOwnLevel) return;
  if (roster_.records().revision == 0)
    throw Error(Code::kUnavailable, "the manager has just started");
  const uint32_t reached = overview_.level();
  if (level < reached && reached > cluster::kOldestLevel) {
    throw Error(Code::kInvalid,
                "{} {} runs an older millpond than the rest of the cluster, and cannot read what "
                "they have stored: upgrade it to their version",
                role, name);
  }
  if (level < cluster::kOldestLevel) {
    throw Error(Code::kInvalid, "{} {} {}: {}", role, name, rpc::kOldRelease,
                rpc::kOldReleaseRemedy);
  }
}

std::set<std::string> OldPrograms::refused() const {
  std::set<std::string> names;
  for (const Program& program : programs_ | std::views::values) {
    if (program.age == Program::Age::kTooOld) names.insert(program.name);
  }
  return names;
}

void OldPrograms::follow_roster() {
  std::map<Run, Program> listed;
  for (const pb::Node& node : roster_.records().nodes) {
    if (node.level() > cluster::kOldestLevel) continue;
    listed[node.boot()] = {"node " + node.name(), node.log_address()};
  }
  for (const auto& [name, host] : roster_.records().hosts) {
    if (host.level() > cluster::kOldestLevel) continue;
    listed[std::to_string(host.session())] = {"host " + name, host.address()};
  }
  for (auto& [run, program] : listed) {
    if (const auto known = programs_.find(run); known != programs_.end()) program = known->second;
  }
  programs_ = std::move(listed);
  any_too_old_ = !refused().empty();
}

Task<> OldPrograms::watch() {
  for (;;) {
    follow_roster();
    std::vector<Task<>> calls;
    for (Program& program : programs_ | std::views::values) {
      if (program.age == Program::Age::kUnknown) calls.push_back(judge(program));
    }
    if (calls.empty()) {
      co_await roster_.changed().wait();
      continue;
    }
    const uint64_t edition = roster_.records().edition;
    co_await run_all(network_.env(), std::move(calls), kCallsAtOnce);
    if (edition != roster_.records().edition) continue;
    co_await roster_.changed().wait_until(network_.env().now() + kCallAgainAfter);
  }
}

Task<> OldPrograms::keep_level_on_record() {
  cluster::Directory& directory = overview_.directory();
  for (;; co_await directory.changed().wait_until(meta_.env.now() + kCallAgainAfter)) {
    const uint32_t level = directory.view().level();
    if (level > std::max(roster_.records().cluster.level(), cluster::kOldestLevel)) {
      co_await attempt(record_level(level));
    }
  }
}

Task<> OldPrograms::record_level(uint32_t level) {
  meta::Reader reader(meta_, meta::Urgency::kUrgent);
  auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster || cluster->record.level() >= level) co_return;
  cluster->record.set_level(level);
  meta::Transaction transaction(meta_, meta::Urgency::kUrgent);
  transaction.expect(meta::cluster_key(), cluster->revision);
  transaction.put(meta::cluster_key(), cluster->record);
  co_await transaction.commit();
}

Task<> OldPrograms::judge(Program& program) {
  const auto connection = co_await attempt(network_.connect(program.address));
  if (connection) {
    program.age = Program::Age::kSupported;
  } else if (rpc::is_of_old_release(connection.error().what())) {
    program.age = Program::Age::kTooOld;
    any_too_old_ = true;
    spdlog::warn("refusing {}: {}", program.name, connection.error().what());
  }
}

}  // namespace millpond::manager
