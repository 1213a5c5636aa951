#include "manager/membership/recent_records.h"

#include "protocol/meta/keys.h"
#include "runtime/base/units.h"

namespace millpond::manager {
namespace {

constexpr size_t kGenerationBytes = 8 * kMiB;

size_t memory_of(const pb::Entry& entry) {
  return entry.key().empty() ? 0 : 256 + entry.value().size();
}

}  // namespace

bool RecentRecords::keeps(const std::string& key) {
  return key.starts_with(meta::disks().text) || key.starts_with(meta::layers().text);
}

void RecentRecords::note(pb::Entry entry) {
  if (!keeps(entry.key())) return;
  if (newer_bytes_ > kGenerationBytes) {
    older_ = std::exchange(newer_, {});
    newer_bytes_ = 0;
  }
  pb::Entry& kept = newer_[entry.key()];
  newer_bytes_ += memory_of(entry) - memory_of(kept);
  kept = std::move(entry);
}

std::optional<pb::Entry> RecentRecords::find(const std::string& key,
                                             std::optional<Revision> revision) const {
  for (const auto* entries : {&newer_, &older_}) {
    const auto found = entries->find(key);
    if (found != entries->end() && (!revision || found->second.revision() == revision))
      return found->second;
  }
  return std::nullopt;
}

}  // namespace millpond::manager
