// How a disk goes from one loop to another, with its connections. Nothing is committed, and clients
// see only a pause. All that can fail comes before the disk stops.
#include <absl/cleanup/cleanup.h>

#include "host/role/disk_export.h"
#include "host/role/loop.h"
#include "host/role/visit.h"
#include "runtime/base/probe.h"

namespace millpond::host {
namespace {

// For each step during which guests go on.
constexpr Duration kPreparationPatience = 2s;

using Connections = std::vector<std::shared_ptr<nbd::Connection>>;

Error cannot_move() { return {Code::kBusy, "the disk is needed where it is"}; }

// Null unless it serves an attached disk.
const DiskExport* disk_export_of(const std::shared_ptr<nbd::Connection>& connection) {
  const nbd::Export* served = connection->served();
  if (const auto* visit = dynamic_cast<const Visit*>(served)) served = visit->arrived();
  return dynamic_cast<const DiskExport*>(served);
}

Task<> pause_all(Env& env, Connections connections) {
  std::vector<Task<>> pauses;
  pauses.reserve(connections.size());
  for (const auto& connection : connections) pauses.push_back(connection->pause());
  co_await run_all(env, std::move(pauses));
}

}  // namespace

struct Loop::MovingDisk {
  struct Connection {
    Clients::PackedUse use;
    bool writes = false;
    nbd::Packed packed{};
  };

  std::shared_ptr<Common> common;  // counts the memory of the tail
  Places::Ref ref;
  disk::Transit disk;
  std::map<std::string, Revision> doubtful_names;
  std::vector<Connection> connections{};
};

Task<> Loop::move(DiskId disk, size_t to, Duration patience) {
  Env& env = context.env;
  const Remote<Loop>& target = common_->loops[to];
  const std::shared_ptr<OwnedDisk> owned = disks.find(disk);
  if (!owned || !owned->disk->may_move()) throw cannot_move();
  Places::Ref ref = disks.ref(disk);

  const pb::Layer filling = owned->disk->filling();
  const absl::Cleanup forget = [&] {
    target.tell([disk](Loop& loop) { loop.expected_.erase(disk); });
  };
  const auto expect = [record = owned->disk->record(), filling](Loop& loop) {
    return loop.expect(record, filling);
  };
  co_await with_timeout(env, kPreparationPatience, target.call(env, expect));
  const disk::Quiescence still =
      co_await with_timeout(env, kPreparationPatience, owned->disk->keep_still());

  Connections connections = server->connections_to(disk);
  const absl::Cleanup resume = [&] {
    for (const auto& connection : connections) connection->resume();
  };
  co_await with_timeout(env, patience, pause_all(env, connections));

  const std::optional<size_t> present = clients.count_if_all_connected(disk, connections.size());
  // A connection of an earlier ownership, which has given way to a migration, must not join this
  // one.
  const auto is_its_own = [&](const auto& connection) {
    const DiskExport* served = disk_export_of(connection);
    return served != nullptr && served->is_of(*owned);
  };
  // The ownership, each client and this call have a Ref. Any other is of work that cannot come
  // along.
  if (!owned->serving() || !owned->disk->is_ready_to_move(filling) ||
      owned->choosing_writer.held() > 0 || !std::ranges::all_of(connections, is_its_own) ||
      !present || !ref.begin_move(to, 2 + *present)) {
    throw cannot_move();
  }
  target.tell([moving_disk = pack(std::move(ref), *owned, std::exchange(connections, {}))](
                  Loop& loop) { loop.unpack(*moving_disk); });
}

Task<> Loop::expect(pb::Disk record, pb::Layer filling) {
  const auto expected = expected_[record.id()] = std::make_shared<disk::Expected>(context, record);
  co_await with_timeout(context.env, kPreparationPatience, expected->prepare(std::move(filling)));
}

std::unique_ptr<Loop::MovingDisk> Loop::pack(
    Places::Ref ref, OwnedDisk& owned,
    std::span<const std::shared_ptr<nbd::Connection>> connections) {
  std::unique_ptr<MovingDisk> moving_disk(
      new MovingDisk{common_, std::move(ref), owned.disk->pack(), owned.doubtful_names});
  for (const auto& connection : connections) {
    const DiskExport& served = *disk_export_of(connection);
    moving_disk->connections.push_back({served.use().pack(), served.writes()});
  }
  clients.let_go(owned.disk->record().id());
  for (size_t i = 0; i < connections.size(); ++i)
    moving_disk->connections[i].packed = connections[i]->pack();
  return moving_disk;
}

void Loop::unpack(MovingDisk& moving_disk) {
  probe("host.disk_changed_loop");
  const DiskId id = moving_disk.disk.claim.disk.record.id();
  moving_disk.ref.end_move();
  const std::shared_ptr<OwnedDisk> owned = disks.adopt(
      std::make_unique<disk::Disk>(context, std::move(moving_disk.disk), *expected_.at(id)));
  owned->doubtful_names = std::move(moving_disk.doubtful_names);
  for (auto& [use, writes, packed] : moving_disk.connections) {
    server->adopt(std::move(packed),
                  std::make_unique<DiskExport>(
                      owned, clients, std::make_shared<Clients::Use>(clients, id, use), writes));
  }
}

}  // namespace millpond::host
