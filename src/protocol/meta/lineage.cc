#include "protocol/meta/lineage.h"

namespace millpond::meta {
namespace {

constexpr int kStartsKept = 200;

}  // namespace

pb::Sight sight_of(const pb::Lineage& lineage, Revision revision) {
  pb::Sight sight;
  sight.set_cluster(lineage.cluster());
  sight.set_leap(lineage.leap());
  sight.set_revision(revision);
  sight.set_origin(lineage.origin());
  if (!lineage.starts().empty()) {
    sight.set_start(lineage.starts().rbegin()->id());
    sight.set_start_number(lineage.forgotten() + lineage.starts_size() - 1);
  }
  return sight;
}

bool contradicts(const Versioned<pb::Lineage>& lineage, Revision revision, const pb::Sight& sight) {
  const pb::Lineage& record = lineage.record;
  if (sight.leap() != record.leap()) return sight.leap() > record.leap();
  if (sight.revision() > revision) return true;
  if (sight.start() == 0 || sight.start_number() < record.forgotten()) return false;
  if (sight.start_number() >= record.forgotten() + record.starts_size()) return true;
  const auto place = static_cast<int>(sight.start_number() - record.forgotten());
  if (record.starts(place).id() != sight.start()) return true;
  if (place + 1 == record.starts_size()) return false;
  const Revision next = record.starts(place + 1).revision();
  return (next != 0 ? next : lineage.revision) <= sight.revision();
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
