#include "sim/cluster/durable_writes.h"

#include <bit>

#include "protocol/log/record.h"
#include "protocol/packing/piece.h"
#include "runtime/base/checksum.h"

namespace millpond::sim {
namespace {

// The start of a piece, as docs/dev/formats/piece.md gives it.
struct PieceStart {
  DiskId owner;
  uint32_t tenant;
  uint32_t description;
  uint64_t mac;
};

}  // namespace

void DurableWrites::note_durable(size_t rack, ByteSpan block) {
  // Garbage from a torn write could pass for any stamp.
  constexpr Stamp kMostStamps = 1 << 20;
  for (const Stamp stamp : find_stamps(block)) {
    if (stamp >= kMostStamps) continue;
    if (stamp >= by_stamp_.size()) by_stamp_.resize(stamp + 1);
    by_stamp_[stamp] |= Holders{1} << rack;
  }
  if (!block.empty()) note_pieces(rack, block);
}

void DurableWrites::note_pieces(size_t rack, ByteSpan block) {
  // Past its first byte, a tenant is zeros.
  constexpr size_t kTenantAt = offsetof(PieceStart, tenant) + 1;
  const std::string_view text(reinterpret_cast<const char*>(block.data()),
                              block.size() - sizeof(PieceStart) + kTenantAt + 1);
  for (size_t at = text.find('\0', kTenantAt); at != std::string_view::npos;
       at = text.find('\0', at + 1)) {
    // A description is never zero, so only the end of a run of zeros can be a tenant.
    const size_t run_end = std::min(text.find_first_not_of('\0', at), text.size());
    at = std::max(at, run_end - 8);
    const auto start = load<PieceStart>(block, at - kTenantAt);
    if (start.tenant > packing::kSecondTenant || start.owner == 0 || !disks_.contains(start.owner))
      continue;
    by_mac_[start.mac] |= Holders{1} << rack;
    const packing::KeyName writer{start.owner, start.tenant};
    std::erase(writers_, writer);
    writers_.push_back(writer);
  }
}

DurableWrites::Holders DurableWrites::holders_of(const packing::Key& key, uint64_t offset,
                                                 const Bytes& data) const {
  const Bytes pieces = packing::pack(key, offset, data, checksum(data)).value().pieces;
  Holders holders = 0;
  for (const Bytes& piece : packing::split(pieces, log::blocks_touched(offset, data.size()))) {
    const auto found = by_mac_.find(load<PieceStart>(piece).mac);
    if (found != by_mac_.end()) holders |= found->second;
  }
  return holders;
}

// A guest knows its disk only by name, so each key is tried.
int DurableWrites::copies_of(Stamp stamp, uint64_t first, uint32_t count) {
  if (stamp == kZeros) return 0;
  const Bytes data = stamped_sectors(stamp, first, count);
  Holders packed = 0;
  for (auto disk = writers_.rbegin(); packed == 0 && disk != writers_.rend(); ++disk) {
    packed = holders_of(disks_.at(disk->owner)[disk->tenant], first * kSectorBytes, data);
  }
  return std::popcount(packed | (stamp < by_stamp_.size() ? by_stamp_[stamp] : 0));
}

}  // namespace millpond::sim
