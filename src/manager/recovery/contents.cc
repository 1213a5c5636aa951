#include "manager/recovery/contents.h"

#include <algorithm>

#include "manager/store/rebased_store.h"
#include "manager/store/voters.h"
#include "protocol/cluster/serials.h"
#include "protocol/meta/keys.h"
#include "protocol/meta/tenants.h"
#include "protocol/meta/token_keys.h"

namespace millpond::manager {
namespace {

template <class Record>
void change_each(Entries& entries, std::string_view prefix,
                 const std::function<void(Record&)>& change) {
  for (pb::Entry& entry : entries) {
    if (!entry.key().starts_with(prefix)) continue;
    Record record;
    meta::decode_value(entry, record);
    change(record);
    entry.set_value(meta::encode_value(meta::commit_of(entry), record));
  }
}

void store_cluster(Contents& contents) {
  const auto record =
      std::ranges::find(contents.entries, meta::cluster_key().text, &pb::Entry::key);
  record->set_value(meta::encode_value(0, contents.cluster));
}

}  // namespace

Contents Contents::of(Entries entries, Revision revision) {
  Contents contents{.entries = std::move(entries), .standing = {.revision = revision}};
  for (const pb::Entry& entry : contents.entries) {
    if (entry.key() == meta::cluster_key().text) {
      meta::decode_value(entry, contents.cluster);
    } else if (entry.key() == meta::lineage_key().text) {
      contents.standing.lineage = meta::Reader::decode<pb::Lineage>(entry);
    } else if (entry.key().starts_with(meta::nodes().text)) {
      meta::decode_value(entry, contents.nodes.emplace_back());
    }
  }
  if (contents.cluster.id() == 0) throw Error(Code::kDamaged, "it lacks the cluster's record");
  return contents;
}

Contents Contents::of_backup(Entries stored, Revision revision) {
  std::ranges::for_each(stored, meta::remove_checksum);
  revision = RebasedStore::translate_all(stored, revision);
  return of(std::move(stored), revision);
}

void Contents::end_access(uint32_t leap, uint64_t random) {
  std::erase_if(entries, [](const pb::Entry& entry) {
    return entry.key().starts_with(meta::kTokenKeys) ||
           entry.key().starts_with(meta::allowances().text) ||
           entry.key().starts_with(meta::offers().text);
  });
  change_each<pb::Disk>(entries, meta::disks().text, &pb::Disk::clear_given_to);
  change_each<pb::Snapshot>(entries, meta::all_snapshots().text, &pb::Snapshot::clear_given_to);
  note_forced(cluster::first_serial(leap) + (random & rpc::kSerialsLot));
}

void Contents::note_forced(uint64_t forced) {
  if (cluster::knows_forced(cluster, forced)) return;
  cluster.add_revocations()->set_through(forced);
  store_cluster(*this);
}

void Contents::pass_over(const pb::PassedOver& span) {
  if (!spares_copies(cluster)) cluster.clear_passed_over();
  *cluster.add_passed_over() = span;
  cluster.clear_voters();
  cluster.clear_written_off();
  store_cluster(*this);
}

}  // namespace millpond::manager
