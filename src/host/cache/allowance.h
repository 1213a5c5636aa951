// How much of an image a busy host may fetch ahead from the nodes. It is earned by guests' reads,
// so fetching that does not help them soon stops.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/map/extent.h"

namespace millpond::cache {

class Allowance {
 public:
  // What a block earns, in percent of its cost.
  struct Terms {
    int64_t for_a_use;
    int64_t for_a_miss;
  };

  explicit Allowance(Terms terms) : terms_(terms) {}

  // In blocks. A step may overdraw it.
  int64_t left() const { return hundredths_ / 100; }

  void spend(uint64_t blocks) { hundredths_ -= 100 * static_cast<int64_t>(blocks); }
  // These blocks are being fetched ahead, and earn more than they cost when they are first read.
  void expect(map::BlockRange range);
  // Whether any of it was expected.
  bool note_read(map::BlockRange range);
  // A guest waits for blocks that could have been fetched ahead.
  void note_missed_chance(uint64_t blocks);
  // For the next storm.
  void renew() { hundredths_ = kHeadStart; }

 private:
  static constexpr int64_t kHeadStart = int64_t{100} * 32;

  Terms terms_;
  int64_t hundredths_ = kHeadStart;
  absl::flat_hash_map<uint64_t, uint64_t> unread_;  // a bit for each block of a row
};

}  // namespace millpond::cache
