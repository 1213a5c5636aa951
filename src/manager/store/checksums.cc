#include "manager/store/checksums.h"

#include "protocol/meta/lineage.h"
#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

constexpr Duration kChecksumInterval = 5s;
constexpr Duration kBetweenPasses = 1min;
constexpr Duration kBetweenRewrites = 20ms;
constexpr size_t kRewrittenAtOnce = meta::kMaxOperations / 2;

// The revisions of these mean something, so they wait for their next change.
bool keeps_its_revision(const std::string& key) {
  return key == meta::lineage_key().text || key.starts_with(meta::era_key(0).text) ||
         key.starts_with(meta::tickets().text) || key.starts_with(meta::all_owned().text);
}

void add_rewrite(pb::CommitRequest& request, const pb::Entry& entry) {
  pb::Compare& compare = *request.add_compares();
  compare.set_key(entry.key());
  compare.set_revision(entry.revision());
  pb::Entry& put = *request.add_puts();
  put.set_key(entry.key());
  put.set_value(meta::restamped(entry, 0));
}

// Returns whether it has rewritten them all. Only its owner may change the layer that a disk fills.
Task<bool> rewrite(meta::Client meta, std::span<const pb::Entry> entries) {
  meta::Reader reader(meta);
  pb::CommitRequest request;
  for (const pb::Entry& entry : entries) {
    pb::Layer layer;
    if (entry.key().starts_with(meta::layers().text)) meta::decode_value(entry, layer);
    if (layer.disk() != 0) {
      const meta::Key<pb::Disk> key = meta::disks() / layer.disk();
      const auto disk = co_await reader.get(key);
      if (disk && !disk->record.owner().empty()) continue;
      pb::Compare& unowned = *request.add_compares();
      unowned.set_key(key.text);
      unowned.set_revision(disk ? disk->revision : 0);
    }
    add_rewrite(request, entry);
  }
  if (request.puts().empty()) co_return false;
  const bool is_all = std::cmp_equal(request.puts_size(), entries.size());
  co_return (co_await meta.store.commit(std::move(request))).applied() && is_all;
}

}  // namespace

Task<pb::ReadReply> ChecksummedStore::read(pb::ReadRequest request) {
  pb::ReadReply reply = co_await store_.read(std::move(request));
  for (pb::RangeResult& result : *reply.mutable_results()) {
    std::ranges::for_each(*result.mutable_entries(), meta::remove_checksum);
  }
  co_return reply;
}

Task<pb::CommitReply> ChecksummedStore::commit(pb::CommitRequest request) {
  std::ranges::for_each(*request.mutable_puts(), meta::add_checksum);
  return store_.commit(std::move(request));
}

Task<pb::Changes> ChecksummedStore::changes(int64_t after) {
  pb::Changes changes = co_await store_.changes(after);
  for (pb::Change& change : *changes.mutable_changes()) {
    for (pb::Entry& put : *change.mutable_puts()) {
      if (!meta::fails_checksum(put.key(), put.value())) meta::remove_checksum(put);
    }
  }
  co_return changes;
}

// Returns whether none is left.
Task<bool> ChecksummedStore::protect_all(meta::Client meta) {
  meta::Reader reader({meta.env, store_}, meta::Urgency::kAtLeisure);
  std::vector<pb::Entry> old;
  co_await reader.scan_entries("", [&](const pb::Entry& entry) {
    if (!meta::has_checksum(entry) && !keeps_its_revision(entry.key())) old.push_back(entry);
  });
  bool is_all = true;
  for (const auto some : in_pieces(old, kRewrittenAtOnce)) {
    probe("manager.checksums_added");
    is_all = (co_await attempt(rewrite(meta, some))).value_or(false) && is_all;
    co_await meta.env.sleep(kBetweenRewrites);
  }
  co_return is_all;
}

Task<> ChecksummedStore::protect_old_records(meta::Client meta, std::function<bool()> is_allowed) {
  for (Time due = meta.env.now();;) {
    co_await meta.env.sleep(kChecksumInterval);
    if (meta.env.now() < due || !is_allowed()) continue;
    const bool is_done = (co_await attempt(protect_all(meta))).value_or(false);
    due = is_done ? kNever : meta.env.now() + kBetweenPasses;
  }
}

}  // namespace millpond::manager
