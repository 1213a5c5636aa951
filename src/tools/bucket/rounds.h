// Each pruning is a round. What it writes counts only once it has committed, and it cannot commit
// after a later one has begun. So no lock has to expire, and one that was paused does no harm.
#pragma once

#include "tools/bucket/objects.pb.h"
#include "tools/bucket/store.h"

namespace millpond::bucket {

struct Round {
  uint64_t number = 0;
  pb::BucketRound state{};
  int64_t began = 0;  // by the server's clock

  // Whether the layers of that earlier round count.
  bool counts(uint64_t earlier) const;
};

// Throws kDamaged.
Round latest_round(Store& store);
// These two throw kBusy if another has come between.
Round begin_round(Store& store);
void commit_round(Store& store, const Round& round);

}  // namespace millpond::bucket
