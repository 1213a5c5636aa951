// Reading records' data back from a log, beside its writer. Belongs to the log's thread.
#pragma once

#include "node/log/device.h"
#include "node/log/index.h"

namespace millpond::logstore {

struct Stored {
  Listing listing;
  Bytes data;
};

struct Found {
  std::vector<Stored> records;
  bool any_unreadable = false;
};

// The data of each wanted record that the index holds, checked against its checksum, in the order
// asked. Only the name in each listing is used. A record that moves meanwhile is followed. One
// that fails its checksum at two reads is marked lost, and comes back with no data; one that is
// released, or that the device will not read, is left out.
Task<Found> read_records(Env& env, Device& device, Index& index, std::vector<Listing> wanted);

}  // namespace millpond::logstore
