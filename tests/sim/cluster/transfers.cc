#include "sim/cluster/transfers.h"

#include "protocol/admin/renewal.h"
#include "protocol/meta/keys.h"
#include "runtime/base/probe.h"

namespace millpond::sim {

template <class Request, class Reply>
Task<bool> Transfers::succeeds(rpc::Method<Request, Reply> method, Request request) {
  stage_.insist_on_copy(request);
  stage_.commanding.notify_all();
  co_return (co_await attempt(stage_.admin.call(method, std::move(request)))).has_value();
}

Task<> Transfers::run() {
  TaskGroup commands(stage_.env);
  for (uint64_t intent = 1; intent <= stage_.plan.transfers && !stage_.calm; ++intent) {
    const bool exports = !people_.disks().empty() && stage_.random.chance(0.3);
    commands.spawn(stage_.process.watch(exports ? export_disk(intent) : import_disk(intent)));
    co_await stage_.idle(1s);
  }
  co_await commands.join();
}

Task<> Transfers::import_disk(uint64_t intent) {
  Random& random = stage_.random;
  TaskGroup renewals(stage_.env);
  renewals.spawn(admin::keep_renewing(stage_.network, stage_.cluster.manager_addresses(), intent));
  pb::CreateDiskRequest create;
  create.mutable_intent()->set_id(intent);
  create.set_name(fmt::format("importing-{}", intent));
  create.set_size(kMiB);
  create.set_temporary(true);
  if (!co_await succeeds(admin::kCreateDisk, create)) co_return;
  pb::AttachRequest attach;
  attach.add_names(create.name());
  if (random.chance(0.7)) co_await succeeds(admin::kAttach, attach);
  co_await stage_.idle(random.chance(0.2) ? admin::kTemporaryLife : 500ms);
  if (random.chance(0.3)) co_return;

  const bool paused = random.chance(0.6);
  if (paused) {
    renewals.cancel();
    co_await stage_.env.sleep(admin::kTemporaryLife + random.between(0s, 3s));
  }
  pb::RenameRequest rename;
  rename.set_name(create.name());
  rename.set_new_name(fmt::format("imported-{}", intent));
  rename.set_made_by(intent);
  if (co_await succeeds(admin::kRename, rename)) {
    finished_.push_back(rename.new_name());
  } else if (!paused && stage_.plan.fault_streams == 0) {
    throw Error(Code::kNotFound, "the live import of {} failed", create.name());
  } else {
    probe("sim.import_failed");
  }
}

Task<> Transfers::export_disk(uint64_t intent) {
  pb::SnapshotRequest request;
  request.mutable_intent()->set_id(intent);
  History::Disk& disk = stage_.history.disks[stage_.random.pick(people_.disks())];
  disk.exported = std::min(disk.exported, stage_.tick());
  request.set_snapshot(fmt::format("{}@exporting-{}", disk.name, intent));
  request.set_temporary(true);
  co_await succeeds(admin::kCreateSnapshot, request);
}

Task<> Transfers::require_tidy() const {
  const MemoryStore& store = stage_.cluster.store();
  const auto refuse = [](const auto& records, std::string_view prefix) {
    for (const auto& record : records) {
      if (record.name().starts_with(prefix)) throw Error(Code::kBusy, "{} is left", record.name());
    }
  };
  refuse(store.records(meta::disks()), "importing-");
  refuse(store.records(meta::all_snapshots()), "exporting-");
  refuse(store.records(meta::temporaries()), "");
  co_return;
}

void Transfers::require_finished_kept() const {
  const std::vector<pb::Disk> disks = stage_.cluster.store().records(meta::disks());
  for (const std::string& name : finished_) {
    if (std::ranges::count(disks, name, &pb::Disk::name) == 0) {
      throw Error(Code::kNotFound, "the finished import {} is gone", name);
    }
  }
}

}  // namespace millpond::sim
