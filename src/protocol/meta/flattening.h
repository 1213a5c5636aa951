// The records of a disk that is being flattened, and what ties a disk to the layers of others.
#pragma once

#include <map>

#include "protocol/meta/client.h"
#include "protocol/meta/flattening.pb.h"

namespace millpond::meta {

inline Prefix<pb::Flattening> flattenings() { return {"flattening/"}; }  // by disk

struct Ties {
  bool is_flat() const { return bottoms.empty() && !has_origins(); }
  bool has_origins() const { return !disk.record.origin().empty() || !cloned_snapshots.empty(); }

  Versioned<pb::Disk> disk;
  std::vector<Versioned<pb::Snapshot>> cloned_snapshots = {};  // those that name an origin
  // The layers of the disk and of its snapshots whose parents are another disk's, by parent.
  std::map<LayerId, std::vector<pb::Layer>> bottoms = {};
  std::map<LayerId, uint64_t> blocks_under = {};  // at most, in each of those parents' chains
};

Task<Ties> read_ties(Reader& reader, Versioned<pb::Disk> disk);

// Has `transaction` let go of the copy, if there is one. The caller expects `flattening`, and puts
// or erases it.
Task<> release_copy(Reader& reader, Transaction& transaction, pb::Flattening& flattening);

// Erases the record. False if it has changed.
Task<bool> end_flattening(Client client, Versioned<pb::Flattening> flattening);

// A disk that has ever been a clone stays its own `origin_disk`, since what it wrote as one must be
// kept out of hosts' cache files.
void forget_origin(pb::Disk& disk);

}  // namespace millpond::meta
