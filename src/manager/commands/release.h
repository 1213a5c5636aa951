// Parting a disk from its owner, its clients and its writable layer, so that a command can
// change it.
#pragma once

#include "manager/commands/context.h"

namespace millpond::manager {

// Throws kBusy if its owner has long been waiting for a log, as every order to it would.
void refuse_if_waiting(Context& context, const pb::Disk& disk);

// Has a live host take the disk, if its owner has restarted or is silent. Returns whether it did,
// in which case `disk` is out of date. Throws kDamaged if the disk is down for lost records.
Task<bool> rescue(Context& context, pb::Disk disk);

// What becomes of a client of a disk that is to be released.
enum class Clients : uint8_t {
  kRefuse,  // with kBusy
  kSpare,   // likewise, though the command was forced: the disk has changed hands since it began
  kEnd,     // it is cut off, and never reconnects
};

// One step towards a disk with no owner. Returns whether that step was the owner's letting go.
// Throws kNoSpace if its log cannot be destaged, once any clients have been cut off.
Task<bool> release(Context& context, pb::Disk disk, Clients clients);

// Parts a disk from its owner for a command that discards its writable layer, over the steps of one
// attempt. Nothing is destaged for it: the owner only stops serving, and the command's own commit
// drops the log. So a command that fails has lost nothing, and the owner takes the disk back.
class Discarding {
 public:
  // Whether the command may commit a change to `disk`.
  bool is_ready(const pb::Disk& disk) const { return disk.owner().empty() || term_ == disk.term(); }
  // One step towards that, as `release`.
  Task<bool> advance(Context& context, pb::Disk disk, Clients clients);

  // Has `transaction` drop the writable layer and the log, except the cuts that a snapshot or a
  // clone needs. If it keeps some, `disk` keeps its owner, who will destage them.
  static Task<> discard(meta::Reader& reader, meta::Transaction& transaction, pb::Disk& disk);

 private:
  std::optional<uint32_t> term_;  // in which the owner has stopped serving
};

// For a disk that the command `intent` gives other contents. No client may go on with them, and no
// saved VM.
void begin_incarnation(pb::Disk& disk, uint64_t intent);

// One step towards a disk that may be removed. Returns whether it is one. Refuses, with kBusy, a
// disk that is protected or in use, or that has a snapshot in the way.
Task<bool> prepare_removal(Context& context, meta::Reader& reader, const pb::Disk& disk,
                           Discarding& discarding);

// That step, and then the removal, which commits `transaction` with it. Returns whether the disk is
// gone. One whose log still holds a part of its clones is hidden instead, and left to the reaper.
Task<bool> try_erase_disk(Context& context, meta::Reader& reader, meta::Versioned<pb::Disk> present,
                          meta::Transaction transaction, Discarding& discarding);

// Marks a writable layer as one that its disk will write no more.
void finish_layer(meta::Transaction& transaction, meta::Versioned<pb::Layer> layer);

}  // namespace millpond::manager
