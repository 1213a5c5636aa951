// A disk on its way from one loop of its host to another, within one ownership.
#pragma once

#include "host/disk/boots.h"
#include "host/disk/straight.h"
#include "host/disk/tail.h"
#include "host/disk/takeover.h"

namespace millpond::disk {

// While it lasts, the disk writes no batch and commits nothing.
struct Quiescence {
  Semaphore::Permit destage;
  Ownership::Lock lock;
};

// All that the ownership must not forget. It belongs to no thread.
struct Transit {
  Claim claim;
  Tail tail;
  // No epoch and no segment may be named twice.
  uint32_t epochs_drafted;
  pool::SegmentId next_segment;
  Straight::Names straight;
  Seq inherited_or_destaged;
  pb::DiskFigures figures;
  std::unique_ptr<OwnBoot> boot;
};

// What a disk's next loop fetches while the last still serves, so that it can go on even if the
// managers have gone by then.
class Expected {
 public:
  Expected(Context& context, pb::Disk record) : context_(context), record_(std::move(record)) {}

  Task<> prepare(pb::Layer filling);
  const map::Chain& chain() const { return chain_; }

 private:
  Task<meta::Reader> read_while_owner();

  Context& context_;
  const pb::Disk record_;
  const cache::CacheLink::Reader clone_{context_.cache, record_};
  map::Chain chain_;
};

}  // namespace millpond::disk
