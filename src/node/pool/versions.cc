#include "node/pool/versions.h"

#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::poolstore {

void Versions::forget(GroupId group) {
  const auto found = known_.find(group);
  if (found == known_.end()) return;
  found->second.record.reset();
  ++found->second.inventories;
}

Task<> Versions::confirm(GroupId group, uint32_t version) {
  constexpr Duration kPatience = 1s;
  Known& known = known_[group];
  const auto is_behind = [&] { return !known.record || known.record->version() < version; };
  if (is_behind()) {
    const Time deadline = meta_.env.now() + kPatience;
    const Semaphore::Permit turn = co_await known.reading.acquire();
    if (is_behind()) {
      const uint64_t inventories = known.inventories;
      meta::Reader reader = meta::Reader::certain(meta_, meta::Urgency::kUrgent);
      auto found = co_await with_timeout(meta_.env, deadline - meta_.env.now(),
                                         reader.get(meta::groups() / group));
      if (found && known.inventories == inventories) known.record = std::move(found->record);
    }
  }
  if (!known.record || known.record->version() != version || known.record->closed()) {
    probe("poolstore.straight_refused");
    throw Error(Code::kStale, "group {} is not known to be open at version {}", group, version);
  }
}

}  // namespace millpond::poolstore
