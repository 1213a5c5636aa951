#include "manager/recovery/filling.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "protocol/meta/catalog.h"
#include "protocol/meta/lineage.h"
#include "protocol/meta/retry.h"
#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::manager {
namespace {

constexpr size_t kBytesPerCommit = 256 * kKiB;
constexpr size_t kCommitsInFlight = 6;

[[noreturn]] void give_way() {
  probe("recovery.taken_over");
  throw Error(Code::kBusy, "another recovery has taken over, or etcd was emptied again");
}

void add_put(pb::CommitRequest& request, std::string key, uint64_t commit,
             const google::protobuf::MessageLite& record) {
  pb::Entry& put = *request.add_puts();
  put.set_key(std::move(key));
  put.set_value(meta::encode_value(commit, record));
  meta::add_checksum(put);
}

// Groups are read without waiting for the copy, so a pool may know a version that the copy lacks.
// Terms are not, and stay: disks' owners go on.
void move_to_leap(pb::Entry& entry, uint32_t from, uint32_t to) {
  if (entry.key().starts_with(meta::groups().text)) {
    pb::Group group;
    meta::decode_value(entry, group);
    group.set_version(meta::first_count(to));
    entry.set_value(meta::encode_value(0, group));
  } else if (entry.key().starts_with(meta::compared().text)) {
    pb::Compared compared;
    meta::decode_value(entry, compared);
    if (compared.leap() != from) return;
    compared.set_leap(to);
    entry.set_value(meta::encode_value(0, compared));
  } else {
    return;
  }
  entry.set_revision(meta::base_of_leap(to));
}

// No node has a copy of a group that the records do not know of, unless they have gone back before.
void add_first_comparisons(Entries& entries) {
  Entries added;
  for (const pb::Entry& entry : entries) {
    if (!entry.key().starts_with(meta::nodes().text)) continue;
    pb::Node node;
    meta::decode_value(entry, node);
    added.emplace_back().set_key((meta::compared() / node.id()).text);
    added.back().set_value(meta::encode_value(0, pb::Compared()));
  }
  std::ranges::sort(added, {}, &pb::Entry::key);
  const auto at = std::ranges::lower_bound(entries, meta::compared().text, {}, &pb::Entry::key);
  entries.insert(at, added.begin(), added.end());
}

size_t fingerprint(const pb::Entry& entry) {
  return absl::HashOf(entry.key(), meta::commit_of(entry));
}

template <class Record>
Record take(Entries& entries, const meta::Key<Record>& key) {
  Record record;
  const auto found = std::ranges::find(entries, key.text, &pb::Entry::key);
  if (found == entries.end()) return record;
  meta::decode_value(*found, record);
  entries.erase(found);
  return record;
}

}  // namespace

Task<> Filling::look() {
  pb::ReadRequest request;
  request.add_ranges()->set_begin(recovery_key().text);
  request.add_ranges()->set_begin(meta::lineage_key().text);
  meta::Reader reader = meta::Reader::certain(etcd_, meta::Urgency::kUrgent);
  const pb::ReadReply reply = co_await reader.read(std::move(request));
  for (const pb::Entry& entry : reply.results(0).entries()) {
    meta::decode_value(entry, record_);
    recorded_ = entry.revision();
  }
  pb::Lineage lineage;
  for (const pb::Entry& entry : reply.results(1).entries()) meta::decode_value(entry, lineage);
  last_leap_ = std::max({record_.leap(), lineage.leap(), lineage.refuted()});
  store_id_ = reply.store_id();
}

Task<pb::CommitReply> Filling::send(pb::CommitRequest request) {
  pb::Compare& ours = *request.add_compares();
  ours.set_key(recovery_key().text);
  ours.set_revision(recorded_);
  for (meta::Retry retry(etcd_, meta::Urgency::kUrgent);;) {
    const Result<pb::CommitReply> reply = co_await attempt(etcd_.store.commit(request));
    if (reply) co_return *reply;
    co_await retry.after(reply.error());
  }
}

// A late copy of the commit does the same again, or else finds the record changed.
Task<> Filling::apply(pb::CommitRequest request) {
  if (!(co_await send(std::move(request))).applied()) give_way();
}

Task<> Filling::change_record(pb::Recovery next, pb::CommitRequest request) {
  const uint64_t commit = meta::new_id(etcd_.env);
  add_put(request, recovery_key().text, commit, next);
  co_await send(std::move(request));
  meta::Reader reader = meta::Reader::certain(etcd_, meta::Urgency::kUrgent);
  const auto found = co_await reader.get_entries({recovery_key().text});
  if (!found[0] || meta::commit_of(*found[0]) != commit) give_way();
  record_ = std::move(next);
  recorded_ = found[0]->revision();
}

Task<> Filling::begin(uint64_t command, uint32_t leap) {
  pb::CommitRequest request;
  request.add_erases(finished_recovery_key(record_.leap()));
  pb::Recovery next;
  next.set_command(command);
  next.set_leap(leap);
  return change_record(std::move(next), std::move(request));
}

Task<> Filling::erase_all_but(const Entries& entries) {
  std::vector<std::string> keys;
  meta::Reader reader = meta::Reader::certain(etcd_);
  co_await reader.scan_entries("", [&](const pb::Entry& entry) {
    if (entry.key() != recovery_key().text &&
        !std::ranges::binary_search(entries, entry.key(), {}, &pb::Entry::key)) {
      keys.push_back(entry.key());
    }
  });
  std::vector<Task<>> commits;
  for (const auto some : in_pieces(keys, meta::kMaxOperations)) {
    pb::CommitRequest request;
    request.mutable_erases()->Add(some.begin(), some.end());
    commits.push_back(apply(std::move(request)));
  }
  co_await run_all(etcd_.env, std::move(commits), kCommitsInFlight);
}

Task<> Filling::put_all(Entries entries) {
  std::vector<Task<>> commits;
  pb::CommitRequest request;
  size_t bytes = 0;
  for (pb::Entry& entry : entries) {
    embed_revision(entry);
    meta::add_checksum(entry);
    if (request.puts_size() == meta::kMaxOperations ||
        bytes + entry.value().size() > kBytesPerCommit) {
      commits.push_back(apply(std::exchange(request, {})));
      bytes = 0;
    }
    bytes += entry.value().size();
    *request.add_puts() = std::move(entry);
  }
  commits.push_back(apply(std::move(request)));
  co_await run_all(etcd_.env, std::move(commits), kCommitsInFlight);
}

Task<> Filling::fill(Entries entries, bool may_lack_changes) {
  const uint32_t leap = record_.leap();
  pb::Cluster cluster = take(entries, meta::cluster_key());
  const uint32_t former_leap = take(entries, meta::lineage_key()).leap();
  std::erase_if(entries,
                [](const pb::Entry& each) { return each.key().starts_with(recovery_key().text); });
  if (!may_lack_changes) {
    if (former_leap == 0) add_first_comparisons(entries);
    for (pb::Entry& entry : entries) move_to_leap(entry, former_leap, leap);
  }
  size_t missing = 0;
  for (const pb::Entry& entry : entries) missing += fingerprint(entry);
  co_await erase_all_but(entries);
  co_await put_all(std::move(entries));
  // If etcd is put back before this commit, the scan shows it. If later, the last commit fails.
  co_await change_record(record_, {});
  meta::Reader reader = meta::Reader::certain(etcd_);
  co_await reader.scan_entries("", [&](const pb::Entry& entry) {
    if (entry.key() != recovery_key().text) missing -= fingerprint(entry);
  });
  if (missing != 0) throw Error(Code::kBusy, "etcd changed while it was filled: run this again");

  const uint64_t commit = meta::new_id(etcd_.env);
  pb::Lineage lineage = may_lack_changes ? pb::Lineage() : meta::with_start({}, commit);
  lineage.set_cluster(cluster.id());
  lineage.set_leap(leap);
  lineage.set_leaping(may_lack_changes);
  cluster.set_store_id(store_id_);
  // Older managers would not see that its revisions are rebased.
  cluster.set_level(std::max(cluster.level(), meta::kCopyLevel));
  add_put(last_, meta::cluster_key().text, commit, cluster);
  add_put(last_, meta::lineage_key().text, commit, lineage);
  add_put(last_, finished_recovery_key(leap), commit, pb::Ticket());
}

Task<> Filling::finish(std::string report) {
  pb::Recovery done = record_;
  done.set_done(true);
  done.set_report(std::move(report));
  co_await change_record(std::move(done), std::move(last_));
}

}  // namespace millpond::manager
