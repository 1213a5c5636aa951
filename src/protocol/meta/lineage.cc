#include "protocol/meta/lineage.h"

#include <spdlog/spdlog.h>

#include "runtime/base/probe.h"

namespace millpond::meta {
namespace {

constexpr int kStartsKept = 200;

}  // namespace

pb::Sight sight_of(const pb::Lineage& lineage, Revision revision) {
  pb::Sight sight;
  sight.set_cluster(lineage.cluster());
  sight.set_leap(lineage.leap());
  sight.set_revision(revision);
  if (!lineage.starts().empty()) {
    sight.set_start(lineage.starts().rbegin()->id());
    sight.set_start_number(lineage.forgotten() + lineage.starts_size() - 1);
  }
  return sight;
}

bool contradicts(const Versioned<pb::Lineage>& lineage, Revision revision, const pb::Sight& sight) {
  const pb::Lineage& record = lineage.record;
  if (sight.leap() > record.leap()) return true;
  // Release 0.8.4 leaps past a backup that it has restored, and knows of no copy.
  if (sight.leap() < record.leap()) {
    return sight.level() >= kCopyLevel && revision < base_of_leap(record.leap());
  }
  if (sight.revision() > revision) return true;
  if (sight.start() == 0 || sight.start_number() < record.forgotten()) return false;
  if (sight.start_number() >= record.forgotten() + record.starts_size()) return true;
  const auto place = static_cast<int>(sight.start_number() - record.forgotten());
  if (record.starts(place).id() != sight.start()) return true;
  if (place + 1 == record.starts_size()) return false;
  const Revision next = record.starts(place + 1).revision();
  return (next != 0 ? next : lineage.revision) <= sight.revision();
}

Task<Standing> read_standing(Reader& reader) {
  const auto lineage = co_await reader.get(lineage_key());
  Standing standing{.revision = reader.revision()};
  if (lineage) standing.lineage = *lineage;
  co_return standing;
}

// A leap ends with the first start.
bool has_leapt_since(const Versioned<pb::Lineage>& lineage, Revision revision) {
  const pb::Lineage& record = lineage.record;
  if (record.leap() == 0 || record.forgotten() != 0) return false;
  return (record.starts_size() > 1 ? record.starts(0).revision() : lineage.revision) > revision;
}

Task<bool> refute(Client client, pb::Sight sight) {
  Reader reader = Reader::certain(client, Urgency::kUrgent);
  Standing standing = co_await read_standing(reader);
  pb::Lineage& record = standing.lineage.record;
  if (record.leaping() || record.has_refuted()) co_return true;
  if (record.cluster() != sight.cluster() || !standing.contradicts(sight)) {
    co_return false;
  }
  probe("node.metadata_refuted");
  spdlog::error("etcd has gone back in time: it lacks what it had at revision {}",
                sight.revision());
  record = with_refutation(standing.lineage, sight.leap());
  Transaction transaction(client, Urgency::kUrgent);
  transaction.expect(lineage_key(), standing.lineage.revision);
  transaction.put(lineage_key(), record);
  co_await transaction.commit();
  co_return true;
}

Task<bool> went_back_unasked(Reader& reader) {
  const auto cluster = co_await reader.get(cluster_key());
  if (!cluster || !cluster->record.deletion_stopped()) co_return false;
  const auto lineage = co_await reader.get(lineage_key());
  co_return lineage && lineage->record.unasked();
}

// A node's copy may get this commit too, and must still show where its history branched off.
pb::Lineage with_refutation(Versioned<pb::Lineage> lineage, uint32_t leap) {
  auto& starts = *lineage.record.mutable_starts();
  if (!starts.empty() && starts.rbegin()->revision() == 0) {
    starts.rbegin()->set_revision(lineage.revision);
  }
  lineage.record.set_refuted(leap);
  lineage.record.set_unasked(true);
  return std::move(lineage.record);
}

pb::Lineage with_start(Versioned<pb::Lineage> lineage, uint64_t id) {
  auto& starts = *lineage.record.mutable_starts();
  if (!starts.empty()) starts.rbegin()->set_revision(lineage.revision);
  if (lineage.record.origin() == 0) lineage.record.set_origin(id);
  starts.Add()->set_id(id);
  if (starts.size() > kStartsKept) {
    starts.erase(starts.begin());
    lineage.record.set_forgotten(lineage.record.forgotten() + 1);
  }
  return std::move(lineage.record);
}

}  // namespace millpond::meta
