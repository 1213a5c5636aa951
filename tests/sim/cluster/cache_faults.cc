#include "sim/cluster/cache_faults.h"

#include <spdlog/spdlog.h>

#include "protocol/images/orders.h"

namespace millpond::sim {
namespace {

Task<> warm_a_snapshot(Stage& stage, const Member& host) {
  const std::vector<pb::Snapshot> snapshots = stage.cluster.store().records(meta::all_snapshots());
  if (snapshots.empty()) co_return;
  const pb::Snapshot snapshot = stage.random.pick(snapshots);
  pb::NameImageRequest request;
  for (const pb::Disk& disk : stage.cluster.store().records(meta::disks())) {
    if (disk.id() == snapshot.disk()) request.set_snapshot(disk.name() + "@" + snapshot.name());
  }
  const LayerId layer = (co_await stage.admin.call(images::kName, request)).layer();
  std::vector<std::string> swarm{host.name() + ":1"};
  for (const Member* other : stage.cluster.members(Role::kHost)) {
    if (other != &host && stage.random.chance(0.5)) swarm.push_back(other->name() + ":1");
  }
  const pb::WarmOrder order = images::warm_orders(layer, swarm).front();
  co_await stage.network.peer(host.name() + ":1").call(images::kWarm, order, 1s);
}

// A running host has the file open, so it is killed for this.
void swap_file(Stage& stage, Member& host, Drive::Image image) {
  if (host.struck || stage.plan.fault_streams == 0) return;
  spdlog::warn("fault: {} is killed, and gets an old cache file or none", host.name());
  host.process.kill();
  host.cache().restore(std::move(image));
  stage.cluster.start(host);
}

}  // namespace

Task<> meddle_with_caches(Stage& stage) {
  if (stage.plan.host_cache_bytes == 0) co_return;
  Random& random = stage.random;
  Drive::Image copy;  // of any host's file, or of none
  while (!stage.calm) {
    const std::vector<Member*> hosts = stage.cluster.members(Role::kHost);
    Member& host = *random.pick(hosts);
    co_await attempt(with_timeout(stage.env, 2s, warm_a_snapshot(stage, host)));
    co_await stage.idle(500ms);
    if (stage.calm) break;
    Drive& drive = host.cache();
    for (int flips = random.one_of({0, 0, 1, 20}); flips > 0; --flips) drive.rot();
    drive.read_error_rate = random.one_of({0.0, 0.0, 0.0, 0.3});
    drive.write_error_rate = random.one_of({0.0, 0.0, 0.0, 0.3});
    drive.full = random.chance(0.1);
    drive.read_latency = drive.write_latency = {50us, 500us, random.one_of({0.0, 0.0, 0.5}), 5s};
    if (random.chance(0.2)) copy = drive.save();
    if (random.chance(0.1)) drive.overwrite(random.chance(0.5) ? copy : Drive::Image());
    if (random.chance(0.05)) swap_file(stage, host, copy);
  }
}

}  // namespace millpond::sim
