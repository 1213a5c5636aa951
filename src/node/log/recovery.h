// Reading a log back after a start.
//
//   The chunk is               and                                  so
//   -------------------------  -----------------------------------  ------------------------------
//   never used, or below the   anything                             it is free
//     floor, or named as next
//     by the newest
//   of no readable generation  anything                             damage
//   older than the newest      its summary is good                  the summary is believed
//                              its batches run to a closing one     they are believed
//                              otherwise                            damage; keep what is good
//   the newest                 a batch is bad, and no later one     torn: write over it, or cover
//                                says that it was durable             it if a good one follows;
//                                                                     mark how far its records went
//                              another batch's table is bad         damage; keep what is good
//                              another batch's data is bad          those records are marked lost
//                              its last batch closes it             its summary is written again
#pragma once

#include "node/log/device.h"
#include "node/log/lender.h"

namespace millpond::logstore {

// Where the next batch goes.
struct Head {
  ChunkId chunk = 0;
  Generation generation = 1;
  uint64_t position = 0;
  std::vector<Listing> listings;  // of the chunk so far, for its summary
};

struct Recovered {
  Head head;
  // Records may be missing that nothing names. A log with no batch yet may replace a lost one.
  bool damaged = false;
  Generation unbroken_from = 1;  // no chunk of this generation or a later one has been given up
  bool blank = false;            // no batch was found, and no damage
  bool untouched = false;        // see drive::is_untouched
};

// Fills `space` and `index`, which are empty, restores the pins, and leaves the head's chunk open.
// Throws kIo if more than a few of the blocks that it needs cannot be read.
Task<Recovered> recover(Env& env, Device& device, Space& space, Index& index, Lender& lender);

}  // namespace millpond::logstore
