#include "node/log/fences.h"

#include <algorithm>

#include "protocol/log/protocol.h"

namespace millpond::logstore {

Fences::Fences(Time start) : unknown_until_(start + log::kLease) {}

bool Fences::is_fenced(DiskId disk, uint32_t term) const {
  const auto lowest = lowest_term_.find(disk);
  return lowest != lowest_term_.end() && term < lowest->second;
}

bool Fences::grant(DiskId disk, uint32_t term, Time now, bool confirms_reads) {
  if (is_fenced(disk, term)) return false;
  Leases& leases = leases_[disk];
  leases.renewed = now;
  if (confirms_reads) return true;
  if (term > leases.latest_term) {
    leases.earlier_until = std::max(leases.earlier_until, leases.latest_until);
    leases.latest_term = term;
  }
  (term == leases.latest_term ? leases.latest_until : leases.earlier_until) = now + log::kLease;
  return true;
}

Time Fences::fence(DiskId disk, uint32_t successor) {
  uint32_t& lowest = lowest_term_[disk];
  lowest = std::max(lowest, successor);
  const auto found = leases_.find(disk);
  if (found == leases_.end()) return unknown_until_;
  const Leases& leases = found->second;
  const Time until = std::max(unknown_until_, leases.earlier_until);
  return leases.latest_term < successor ? std::max(until, leases.latest_until) : until;
}

std::vector<DiskId> Fences::leased() const {
  std::vector<DiskId> disks;
  for (const auto& [disk, leases] : leases_) disks.push_back(disk);
  return disks;
}

void Fences::forget_expired(Time now) {
  absl::erase_if(leases_,
                 [now](const auto& disk) { return disk.second.renewed + log::kLease < now; });
}

}  // namespace millpond::logstore
