// The last blocks that a host gave to its swarm, as it gave them. The other members want the same
// ones a moment later.
#pragma once

#include <deque>
#include <map>

#include "host/cache/chunk.h"
#include "protocol/pool/protocol.h"

namespace millpond::cache {

class RecentShares {
 public:
  explicit RecentShares(uint64_t most_bytes) : most_bytes_(most_bytes) {}

  // Nothing unless one run has them all.
  std::optional<pool::SealedRun> find(pool::Step step) const {
    const auto after = runs_.upper_bound(step.address);
    if (after == runs_.begin()) return std::nullopt;
    const auto& [first, run] = *std::prev(after);
    if (first + run.count() < step.address + step.count) return std::nullopt;
    return part_of(run, step.address.slot - first.slot, step.count);
  }

  void add(const Fetched& piece) {
    if (!runs_.emplace(piece.address, piece.blocks).second) return;
    order_.push_back(piece.address);
    for (bytes_ += size_of(piece.blocks); bytes_ > most_bytes_; order_.pop_front()) {
      bytes_ -= size_of(runs_.extract(order_.front()).mapped());
    }
  }

  void clear() { *this = RecentShares(most_bytes_); }

 private:
  static constexpr size_t kEntryBytes = 256;
  static size_t size_of(const pool::SealedRun& run) {
    return kEntryBytes + run.seals.size() + run.data.size();
  }

  uint64_t most_bytes_;
  uint64_t bytes_ = 0;
  std::map<pool::Address, pool::SealedRun> runs_;
  std::deque<pool::Address> order_;
};

}  // namespace millpond::cache
