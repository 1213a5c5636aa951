#include "sim/cluster/drill.h"

#include <spdlog/spdlog.h>

#include "protocol/meta/keys.h"
#include "runtime/base/probe.h"

#include "sim/checker/contents.h"
#include "sim/cluster/guest.h"
#include "sim/cluster/nemesis.h"

namespace millpond::sim {

namespace {

constexpr Duration kLongestStall = 100ms;
constexpr Duration kLongestFailover = 3s;
constexpr size_t kDisks = 3;
constexpr uint64_t kDiskBlocks = 256;

Task<> create_disks(Stage& stage) {
  for (size_t disk = 0; disk < kDisks; ++disk) {
    pb::CreateDiskRequest request;
    request.set_name(fmt::format("d{}", disk));
    request.set_size(kDiskBlocks * kBlockBytes);
    stage.history.disks.push_back({.name = request.name()});
    co_await stage.admin.call(admin::kCreateDisk, request);
  }
}

Task<Target> name_for_guest(Stage& stage, Operator& people, size_t disk, size_t host) {
  const std::optional<Target> target = co_await people.attach(disk, host, false);
  if (!target) throw Error(Code::kUnavailable, "d{} cannot be attached to host{}", disk, host);
  co_return *target;
}

// At about a desktop's rate, which even the smallest log has credit for.
Task<> keep_busy(Stage& stage, Target target) {
  Guest guest(stage, target);
  co_await guest.connected(kNever);
  for (;; co_await stage.idle(20ms)) {
    guest.submit({stage.random.one_of({nbd::kCmdRead, nbd::kCmdWrite}),
                  stage.random.below(kDiskBlocks) * kBlockBytes, kBlockBytes});
  }
}

void disable(Stage& stage, Member& member, bool may_be_slow) {
  stage.history.faults.push_back({.start = stage.tick()});
  const uint64_t how = stage.random.below(may_be_slow ? 6 : 4);
  spdlog::warn("fault: {} {}", member.name(),
               std::array{"is killed", "loses power", "is paused", "is isolated", "has slow drives",
                          "has a slow network"}[how]);
  if (how == 0) member.process.kill();
  if (how == 1) member.process.cut_power();
  if (how == 2) member.process.pause();
  if (how == 3) stage.world.wires().isolate(member.process);
  if (how == 4) {
    for (Drive* drive : {&member.log(), &member.pool()}) {
      drive->read_latency = drive->write_latency = {0ms, 1s};
    }
  }
  if (how == 5) member.process.network_delay = stage.random.between(10ms, 600ms);
}

Member& any_node(Stage& stage) {
  const std::vector<Member*> nodes = stage.cluster.members(Role::kNode);
  return *stage.random.pick(nodes);
}

void disable_rack(Stage& stage, int rack) {
  stage.history.faults.push_back({.start = stage.tick()});
  probe("sim.rack_drill");
  lose_member_of_etcd(stage);
  const uint64_t how = stage.random.below(3);
  if (how == 0) {
    const RackCut for_good(stage, rack);
    return;
  }
  spdlog::warn("fault: rack{} {}", rack, how == 1 ? "is killed" : "loses power");
  for (Member* member : stage.cluster.members_of_rack(rack)) {
    how == 1 ? member->process.kill() : member->process.cut_power();
  }
}

Task<> node_drill(Stage& stage) {
  const Tick struck = stage.tick();
  if (stage.plan.racks == 0) {
    disable(stage, any_node(stage), true);
  } else {
    disable_rack(stage, static_cast<int>(stage.random.between(1, stage.plan.racks - 1)));
  }
  co_await stage.env.sleep(8s);
  const Tick now = stage.tick();
  for (const History::Access& access : stage.history.accesses) {
    const Duration waited(std::min(access.time.end, now) - access.time.start);
    if (access.time.end < struck || waited <= kLongestStall) continue;
    throw Error(Code::kUnavailable, "a {} sent at {} waited {} ms",
                access.kind == History::Kind::kRead ? "read" : "write", seconds(access.time.start),
                waited / 1ms);
  }
  probe("sim.node_drill");
}

std::string owner_of(Stage& stage, const std::string& name) {
  const std::vector<pb::Disk> disks = stage.cluster.store().records(meta::disks());
  const auto disk = std::ranges::find(disks, name, &pb::Disk::name);
  CHECK(disk != disks.end());
  return disk->owner();
}

// The client follows the disk only once it has moved, so that it does not cause the move.
Task<> follow(Stage& stage, Operator& people, size_t disk, Time deadline) {
  const std::string& name = stage.history.disks[disk].name;
  size_t host = 0;
  while (host == 0 && co_await stage.cluster.committed().wait_until(deadline)) {
    while (owner_of(stage, name) != Cluster::host_name(host)) ++host;
  }
  if (host == 0) throw Error(Code::kUnavailable, "{} has not moved in time", name);
  Guest guest(stage, co_await name_for_guest(stage, people, disk, host));
  guest.submit({nbd::kCmdRead, 0, kDiskBlocks * kBlockBytes});
  guest.submit({nbd::kCmdWrite, 0, kBlockBytes});
  if (!co_await guest.drain(0, deadline)) throw Error(Code::kUnavailable, "{}", guest.trouble());
}

Task<> host_drill(Stage& stage, Operator& people) {
  if (stage.plan.racks == 0) {
    disable(stage, *stage.cluster.members(Role::kHost).front(), false);
    if (stage.random.chance(0.5)) disable(stage, any_node(stage), false);
  } else {
    disable_rack(stage, 0);
  }
  std::vector<Task<>> clients;
  clients.reserve(kDisks);
  for (size_t disk = 0; disk < kDisks; ++disk) {
    clients.push_back(follow(stage, people, disk, stage.env.now() + kLongestFailover));
  }
  co_await run_all(stage.env, std::move(clients));
  probe("sim.host_drill");
}

}  // namespace

Task<> drill(Stage& stage, Operator& people) {
  co_await create_disks(stage);
  TaskGroup guests(stage.env);
  for (size_t disk = 0; disk < kDisks; ++disk) {
    guests.spawn(keep_busy(stage, co_await name_for_guest(stage, people, disk, 0)));
  }
  co_await stage.env.sleep(stage.random.between(3s, 10s));
  co_await stage.writing.wait();
  co_await stage.idle(300us);
  co_await (stage.random.chance(2.0 / 3) ? node_drill(stage) : host_drill(stage, people));
}

}  // namespace millpond::sim
