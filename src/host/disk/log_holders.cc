#include "host/disk/log_holders.h"

#include <algorithm>
#include <map>

namespace millpond::disk {
namespace {

pool::Origin::Log& log_for(pool::Origin& origin, NodeId node) {
  const auto found = std::ranges::find(origin.logs, node, &pool::Origin::Log::node);
  if (found != origin.logs.end()) return *found;
  return origin.logs.emplace_back(node, std::vector<bool>(origin.records->size()));
}

void note_holders(pool::Origin& origin, uint32_t number, const Survivors& survivors,
                  const pb::Disk& disk) {
  const TailRecord& record = survivors.records.at((*origin.records)[number].seq);
  const auto epoch = std::ranges::find(disk.epochs(), record.epoch, &pb::Epoch::id);
  if (epoch == disk.epochs().end()) return;
  for (int member = 0; member < epoch->members_size(); ++member) {
    if (!record.holders[member]) continue;
    pool::Origin::Log& log = log_for(origin, epoch->members(member).node());
    log.holds[number] = true;
    ++log.blocks;
  }
}

// Those of `epoch` that `last` has too.
appender::MemberSet remaining_in(const pb::Epoch& epoch, const pb::Epoch& last) {
  appender::MemberSet remaining;
  for (int i = 0; i < epoch.members_size(); ++i) {
    remaining[i] = std::ranges::any_of(last.members(), [&](const pb::Member& member) {
      return member.node() == epoch.members(i).node() && member.boot() == epoch.members(i).boot();
    });
  }
  return remaining;
}

}  // namespace

bool keeps_copies(const Tail& tail, const pb::Disk& disk, size_t copies) {
  std::map<log::EpochId, appender::MemberSet> remaining;
  for (const pb::Epoch& epoch : disk.epochs()) {
    remaining[epoch.id()] = remaining_in(epoch, *disk.epochs().rbegin());
  }
  for (Seq seq = tail.destaged() + 1; seq <= tail.last(); ++seq) {
    const TailRecord& record = tail.at(seq);
    if ((record.durable & remaining[record.epoch]).count() < copies) return false;
  }
  return true;
}

void mark_needless_members(pb::Disk& disk) {
  for (pb::Epoch& epoch : *disk.mutable_epochs()) {
    const appender::MemberSet remaining = remaining_in(epoch, *disk.epochs().rbegin());
    for (int i = 0; i < epoch.members_size(); ++i) {
      epoch.mutable_members(i)->set_needless(!remaining[i]);
    }
  }
}

// Data stays where it was logged. But large writes to a disk that is no clone are likely to be an
// image's, which all hosts may read before the cleaner has had time to spread it.
pool::Origin origin_of(Batch& batch, const Survivors& survivors, const pb::Disk& disk) {
  constexpr size_t kLargeWriteBlocks = 16;
  const bool is_bulk = batch.blocks.size() >= kLargeWriteBlocks * batch.records.size();
  pool::Origin origin{
      .disk = disk.id(),
      .records = std::make_shared<std::vector<pool::LoggedRecord>>(std::move(batch.records)),
      .stays = !disk.origin().empty() || !is_bulk};
  for (const pool::Block& block : batch.blocks) {
    if (!block.source) continue;
    note_holders(origin, block.source->record, survivors, disk);
    if (block.source->second) note_holders(origin, *block.source->second, survivors, disk);
  }
  return origin;
}

}  // namespace millpond::disk
