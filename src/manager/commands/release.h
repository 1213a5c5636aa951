// Parting a disk from its owner, its visitors and its writable layer, so that a command can
// change it.
#pragma once

#include "manager/commands/context.h"

namespace millpond::manager {

// Has a live host take the disk, if its owner has restarted or is silent. Returns whether it did,
// in which case `disk` is out of date. Throws kDamaged if the disk is down for lost records.
Task<bool> rescue(Context& context, pb::Disk disk);

// What becomes of a client of a disk that is to be released.
enum class Clients : uint8_t {
  kRefuse,  // with kBusy
  kSpare,   // likewise, though the command was forced: the disk has changed hands since it began
  kCutOff,
  kBar,  // the contents are about to change, and the client must not reconnect to them
};

// One step towards a disk with no owner. Returns whether that step was the owner's letting go.
Task<bool> release(Context& context, pb::Disk disk, Clients clients);

// For a disk that the command `intent` gives other contents. Neither a visitor nor a VM that is
// still to reconnect may go on with them.
void begin_incarnation(pb::Disk& disk, uint64_t intent);

// One step towards a disk's removal, which commits `transaction` with it. Returns whether it is
// gone. Refuses, with kBusy, a disk that a client holds, or that has a snapshot.
Task<bool> try_erase_disk(Context& context, meta::Reader& reader, meta::Versioned<pb::Disk> present,
                          meta::Transaction transaction);

// Marks a writable layer as one that its disk will write no more.
void finish_layer(meta::Transaction& transaction, meta::Versioned<pb::Layer> layer);

}  // namespace millpond::manager
