#include "manager/commands/audited_store.h"

#include <algorithm>
#include <set>

#include "protocol/admin/backups.h"
#include "protocol/admin/schedules.h"
#include "protocol/admin/tokens.h"
#include "protocol/meta/flattening.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/receipts.h"
#include "protocol/meta/removed_nodes.h"
#include "protocol/meta/tenants.h"
#include "protocol/meta/token_keys.h"
#include "protocol/packing/key.h"

namespace millpond::manager {
namespace {

constexpr size_t kIdDigits = 16;
constexpr size_t kMostOtherSubjects = 8;

// Records that only see a command through.
bool is_bookkeeping(const std::string& key) {
  return key.starts_with(meta::tickets().text) || key.starts_with(meta::kReceipts) ||
         key.starts_with(meta::temporaries().text) ||
         key.substr(0, key.find('/')) == meta::era_key(0).text;
}

std::vector<std::string> keys_changed_by(const pb::CommitRequest& commit) {
  std::vector<std::string> keys;
  for (const pb::Entry& put : commit.puts()) {
    // Else it is only written again as it was: see meta::Transaction.
    if (meta::commit_of(put) != 0) keys.push_back(put.key());
  }
  keys.insert(keys.end(), commit.erases().begin(), commit.erases().end());
  std::erase_if(keys, is_bookkeeping);
  return keys;
}

bool is_snapshot_key(const std::string& key) { return key.starts_with(meta::all_snapshots().text); }

std::string key_of_disk_in(const std::string& snapshot_key) {
  return (meta::disks() / snapshot_key.substr(meta::all_snapshots().text.size(), kIdDigits)).text;
}

// Those of snapshots, and of the disks that have none among them.
std::vector<std::string> of_disks_and_snapshots(std::vector<std::string> keys) {
  std::set<std::string> named;
  for (const std::string& key : keys) {
    if (is_snapshot_key(key)) named.insert(key_of_disk_in(key));
  }
  std::erase_if(keys, [&](const std::string& key) {
    return key.starts_with(meta::disks().text) ? named.contains(key) : !is_snapshot_key(key);
  });
  return keys;
}

// A commit that changes a host's allowance is about that host alone.
std::vector<std::string> of_other_subjects(std::vector<std::string> keys) {
  const std::string prefix = meta::allowances().text;
  for (const std::string& key : keys) {
    if (key.starts_with(prefix)) return {(meta::hosts() / key.substr(prefix.size())).text};
  }
  std::erase_if(keys,
                [](const std::string& key) { return key.starts_with(meta::removed_nodes().text); });
  keys.resize(std::min(keys.size(), kMostOtherSubjects));
  return keys;
}

}  // namespace

Task<pb::ReadReply> AuditedStore::read(pb::ReadRequest request) {
  pb::ReadReply reply = co_await ForwardingStore::read(std::move(request));
  const std::string prefix = meta::disks().text;
  for (const pb::RangeResult& result : reply.results()) {
    for (const pb::Entry& entry : result.entries()) {
      if (entry.key().starts_with(prefix)) disks_.try_emplace(entry.key(), entry);
    }
  }
  co_return reply;
}

Task<pb::CommitReply> AuditedStore::commit(pb::CommitRequest request) {
  if (std::vector<std::string> keys = keys_changed_by(request); !keys.empty()) {
    const pb::AuditEntry entry = co_await entry_about(std::move(keys), request);
    pb::Entry& put = *request.add_puts();
    put.set_key((meta::new_audit_entries() / meta::new_id(env_)).text);
    put.set_value(meta::encode_value(0, entry));
  }
  co_return co_await ForwardingStore::commit(std::move(request));
}

Task<pb::AuditEntry> AuditedStore::entry_for(DiskId disk, std::string snapshot) {
  const pb::CommitRequest none;
  co_return co_await entry_about(
      {snapshot.empty() ? (meta::disks() / disk).text : (meta::snapshots(disk) / snapshot).text},
      none);
}

// A disk goes by the name that it had before the command. The record is empty if there is none.
template <class Record>
Task<Record> AuditedStore::record_at(std::string key, const pb::CommitRequest& commit) {
  Record record;
  const auto put = std::ranges::find(commit.puts(), key, &pb::Entry::key);
  if (disks_.contains(key) || put != commit.puts().end()) {
    meta::decode_value(disks_.contains(key) ? disks_.at(key) : *put, record);
    co_return record;
  }
  pb::ReadRequest request;
  request.add_ranges()->set_begin(std::move(key));
  const pb::ReadReply reply = co_await read(std::move(request));
  for (const pb::Entry& entry : reply.results(0).entries()) meta::decode_value(entry, record);
  co_return record;
}

Task<pb::AuditEntry::Subject> AuditedStore::disk_subject(std::string key,
                                                         const pb::CommitRequest& commit) {
  const bool is_snapshot = is_snapshot_key(key);
  auto disk = co_await record_at<pb::Disk>(is_snapshot ? key_of_disk_in(key) : key, commit);
  if (disk.trashed()) {
    disk.set_name(
        (co_await record_at<pb::TrashEntry>((meta::trash() / disk.id()).text, commit)).name());
  }
  pb::AuditEntry::Subject subject;
  subject.set_name(disk.name() + (is_snapshot ? "@" + key.substr(key.rfind('/') + 1) : ""));
  if (disk.id() != 0) subject.set_tenant(packing::customer_of(disk.tenant()));
  co_return subject;
}

Task<pb::AuditEntry::Subject> AuditedStore::other_subject(std::string key,
                                                          const pb::CommitRequest& commit) {
  if (const std::string prefix = meta::flattenings().text; key.starts_with(prefix)) {
    co_return co_await disk_subject((meta::disks() / key.substr(prefix.size())).text, commit);
  }
  const auto snapshot_in = [&](const auto& record) {
    return disk_subject((meta::snapshots(record.disk()) / record.snapshot()).text, commit);
  };
  if (key.starts_with(meta::backup_jobs().text)) {
    co_return co_await snapshot_in(co_await record_at<pb::BackupJob>(key, commit));
  }
  if (key.starts_with(meta::offers().text)) {
    co_return co_await snapshot_in(co_await record_at<pb::Offer>(key, commit));
  }
  if (key.starts_with(meta::protections().text)) {
    co_return co_await snapshot_in(co_await record_at<pb::Protection>(key, commit));
  }
  pb::AuditEntry::Subject subject;
  subject.set_name(key);
  if (key.starts_with(meta::tenants().text)) {
    subject.set_tenant((co_await record_at<pb::Tenant>(key, commit)).number());
  } else if (key.starts_with(meta::all_schedules().text)) {
    const auto schedule = co_await record_at<pb::Schedule>(key, commit);
    if (!schedule.settings().tenant().empty()) subject.set_tenant(schedule.tenant_number());
  } else if (key.starts_with(meta::kTokenKeys)) {
    const auto token = co_await record_at<pb::Token>(key, commit);
    if (!token.tenant().empty()) subject.set_tenant(token.tenant_number());
  }
  co_return subject;
}

Task<pb::AuditEntry> AuditedStore::entry_about(std::vector<std::string> keys,
                                               const pb::CommitRequest& commit) {
  pb::AuditEntry entry = command_;
  entry.set_time(env_.unix_seconds());
  for (const std::string& key : of_disks_and_snapshots(keys)) {
    entry.mutable_subjects()->Add(co_await disk_subject(key, commit));
  }
  if (!entry.subjects().empty()) co_return entry;
  for (const std::string& key : of_other_subjects(std::move(keys))) {
    entry.mutable_subjects()->Add(co_await other_subject(key, commit));
  }
  co_return entry;
}

}  // namespace millpond::manager
