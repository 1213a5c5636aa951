#include "sim/cluster/room_watch.h"

#include "protocol/meta/keys.h"
#include "protocol/meta/obstacle.h"
#include "protocol/meta/value.h"
#include "runtime/base/probe.h"

namespace millpond::sim {

void plan_full_pools(Plan& plan) {
  plan.pool_may_fill = true;
  plan.pool_bytes = 8 * kMiB;
  plan.log_bytes = 8 * kMiB;
  plan.nodes = plan.copies + 1;
  plan.racks = plan.more_drives = 0;
  plan.host_bytes = 16 * kMiB;
  plan.keeps_rebuild_room = plan.confirm_reads;
  plan.max_disks = 5;
  plan.longest_life = 20s;
  plan.chaos += 5s;
  plan.window_bytes = 4 * kMiB;
  plan.command_gap = 200ms;
  plan.burst_gap = 50ms;
  plan.write_budget = 64 * kMiB;
  plan.large_share = 0.5;
}

RoomWatch::RoomWatch(Stage& stage) : stage_(stage) {
  auto& on_commit = stage.cluster.store().on_commit;
  on_commit = [this, earlier = std::move(on_commit)](const pb::CommitRequest& commit) {
    earlier(commit);
    for (const pb::Entry& put : commit.puts()) {
      if (!put.key().starts_with(meta::disks().text)) continue;
      pb::Disk disk;
      meta::decode_value(put, disk);
      judge(disk);
    }
  };
}

void RoomWatch::judge(const pb::Disk& disk) {
  const std::string obstacle = meta::obstacle_of(disk);
  if (!obstacle.contains(" is full") || !violation_.empty()) return;
  violation_ = fmt::format("at {} ms, writes that {} has acknowledged have no room: {}",
                           stage_.world.now() / 1ms, disk.name(), obstacle);
}

Task<> destage_everything(Stage& stage) {
  constexpr Duration kPatience = 1min;
  for (const Time deadline = stage.env.now() + kPatience;; co_await stage.env.sleep(1s)) {
    pb::DetachRequest request;
    request.set_force(true);
    for (const pb::Disk& disk : stage.cluster.store().records(meta::disks())) {
      if (!disk.owner().empty() && !disk.name().empty()) request.add_names(disk.name());
    }
    if (request.names().empty()) co_return;
    if (stage.env.now() > deadline) {
      throw Error(Code::kBusy, "{} cannot be detached", request.names(0));
    }
    co_await attempt(stage.admin.call(admin::kDetach, request));
  }
}

}  // namespace millpond::sim
