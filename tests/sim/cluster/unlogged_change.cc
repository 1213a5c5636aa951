#include "sim/cluster/unlogged_change.h"

#include <algorithm>
#include <set>

#include "protocol/meta/audit.h"

namespace millpond::sim {
namespace {

template <class Record>
std::optional<Record> record_as_of(const MemoryStore& store, const std::string& key, Revision at) {
  pb::ReadRequest request;
  request.add_ranges()->set_begin(key);
  request.set_revision(at);
  const pb::ReadReply reply = store.read_now(request);
  std::optional<Record> record;
  for (const pb::Entry& entry : reply.results(0).entries()) {
    meta::decode_value(entry, record.emplace());
  }
  return record;
}

// Those that hosts make unasked are for libvirt's hook.
bool gains_ordered_attachment(const pb::Disk& before, const pb::Disk& after) {
  return std::ranges::any_of(after.attachments(), [&](const pb::Attachment& each) {
    const auto is_it = [&](const auto& old) { return old.client().id() == each.client().id(); };
    return each.pid_file().empty() && std::ranges::none_of(before.attachments(), is_it);
  });
}

bool is_commanded(const pb::Disk& before, const pb::Disk& after) {
  return !before.removed() &&
         (before.name() != after.name() || before.size() != after.size() ||
          before.intent() != after.intent() || gains_ordered_attachment(before, after) ||
          before.limits().SerializeAsString() != after.limits().SerializeAsString());
}

}  // namespace

std::string find_unlogged_change(const MemoryStore& store, const pb::CommitRequest& commit) {
  std::set<std::string> named;
  std::vector<std::string> keys(commit.erases().begin(), commit.erases().end());
  for (const pb::Entry& put : commit.puts()) {
    keys.push_back(put.key());
    if (!put.key().starts_with(meta::new_audit_entries().text)) continue;
    pb::AuditEntry entry;
    meta::decode_value(put, entry);
    for (const auto& subject : entry.subjects()) {
      named.insert({subject.name(), subject.name().substr(0, subject.name().find('@'))});
    }
  }
  const Revision now = store.revision();
  const auto disk_as_of = [&](const std::string& key, Revision at) {
    return record_as_of<pb::Disk>(store, key, at).value_or(pb::Disk());
  };
  for (std::string key : keys) {
    std::string snapshot;
    if (key.starts_with(meta::all_snapshots().text)) {
      const auto was = record_as_of<pb::Snapshot>(store, key, now - 1);
      const auto is = record_as_of<pb::Snapshot>(store, key, now);
      if (was.has_value() == is.has_value()) continue;
      const pb::Snapshot either = was.value_or(is.value_or(pb::Snapshot()));
      snapshot = "@" + either.name();
      key = (meta::disks() / either.disk()).text;
    }
    if (!key.starts_with(meta::disks().text)) continue;
    const pb::Disk before = disk_as_of(key, now - 1);
    const pb::Disk after = disk_as_of(key, now);
    if ((!snapshot.empty() || is_commanded(before, after)) &&
        !named.contains(before.name() + snapshot) && !named.contains(after.name() + snapshot)) {
      return std::max(before.name(), after.name()) + snapshot;
    }
  }
  return "";
}

}  // namespace millpond::sim
