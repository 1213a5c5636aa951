#include "host/disk/whereabouts.h"

#include <algorithm>

namespace millpond::disk {
namespace {

pool::Origin::Log& log_for(pool::Origin& origin, NodeId node) {
  const auto found = std::ranges::find(origin.logs, node, &pool::Origin::Log::node);
  if (found != origin.logs.end()) return *found;
  return origin.logs.emplace_back(node, std::vector<bool>(origin.records.size()));
}

void note_holders(pool::Origin& origin, uint32_t number, const Tail& tail, const pb::Disk& disk) {
  const TailRecord& record = tail.at(origin.records[number].seq);
  const auto epoch = std::ranges::find(disk.epochs(), record.epoch, &pb::Epoch::id);
  if (epoch == disk.epochs().end()) return;
  for (int member = 0; member < epoch->members_size(); ++member) {
    if (!record.holders[member]) continue;
    pool::Origin::Log& log = log_for(origin, epoch->members(member).node());
    log.holds[number] = true;
    ++log.blocks;
  }
}

}  // namespace

// Only a clone's data stays where it was logged. Any other disk may become an image, which all
// hosts read, and so is spread over all nodes: only the copies that happen to fall on its logs are
// named.
pool::Origin origin_of(Batch& batch, const Tail& tail, const pb::Disk& disk) {
  pool::Origin origin{
      .disk = disk.id(), .records = std::move(batch.records), .stays = !disk.origin().empty()};
  for (const pool::Block& block : batch.blocks) {
    if (!block.source) continue;
    note_holders(origin, block.source->record, tail, disk);
    if (block.source->second) note_holders(origin, *block.source->second, tail, disk);
  }
  return origin;
}

}  // namespace millpond::disk
