// Faults that cost etcd its data. The operator's only remedy is `metadata recover`.
#include <spdlog/spdlog.h>

#include "protocol/admin/problems.h"
#include "protocol/admin/recovery.h"
#include "sim/cluster/nemesis.h"

namespace millpond::sim {

// At its worst every machine loses power, and a node its drives too.
Task<> Nemesis::replace_store(std::function<void()> replace) {
  std::vector<Member*> stopped;
  const int reach = random_.one_of({0, 1, 2});
  if (reach > 0) stopped = reach == 1 ? cluster_.members(Role::kManager) : cluster_.members();
  Member* lost = reach == 2 && random_.chance(0.6) ? victim() : nullptr;
  std::erase_if(stopped, [](const Member* member) { return member->struck; });
  co_await outage(stopped, true, [&] {
    replace();
    if (lost != nullptr) wipe_some_drives(*lost);
  });
  if (lost != nullptr) co_await await_recovery(*lost);
}

Task<> Nemesis::lose_store() {
  return replace_store([this] {
    spdlog::warn("fault: etcd is empty");
    cluster_.store().wipe();
  });
}

Task<> Nemesis::damage_store() {
  spdlog::warn("fault: etcd's database is damaged");
  cluster_.store().damage();
  co_await hold();
  co_await lose_store();
}

// Beside a node that has lost its drives, nothing may tell which of two histories counted.
Task<> Nemesis::put_store_back() {
  if (victims_ != 0) co_return;
  victims_ = stage_.plan.copies - 1;
  MemoryStore::Copy old = cluster_.store().save();
  co_await hold();
  co_await wait_for_cue();
  co_await replace_store([&] {
    spdlog::warn("fault: etcd has its old folder, of revision {}", old.revision);
    cluster_.store().put_back(std::move(old));
  });
  if (cluster_.store().is_damaged()) co_await lose_store();
  co_await await_recovery(*cluster_.members(Role::kManager)[0]);
  victims_ -= stage_.plan.copies - 2;
}

Task<> Nemesis::recover_when_told() {
  for (;; co_await stage_.env.sleep(500ms)) {
    const auto status =
        co_await attempt(stage_.admin.call(admin::kStatus, admin::health_request()));
    if (!status || !admin::has_problem(*status, "metadata-lost")) continue;
    pb::RecoverRequest request;
    request.set_id(stage_.env.random() | 1);
    const auto reply = co_await attempt(stage_.admin.call(admin::kRecover, request));
    spdlog::warn("metadata recover: {}", reply ? reply->ShortDebugString() : reply.error().what());
    // `node remove` does not insist on the nodes' copy.
    for (Member* node : removed_) recoveries_.spawn(remove_node(*node));
  }
}

}  // namespace millpond::sim
