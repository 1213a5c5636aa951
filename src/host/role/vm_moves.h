// Gives all the disks of a VM that migrates away to its destination, in one commit.
//
// libvirt resumes a source whose migration fails at its very end, though the destination may run
// too. If each disk were decided by itself, both could keep some, and write them. So the
// destination asks here first. The source's writes to all its disks wait, and one look at whether
// it has stopped decides for all. Without libvirt nothing shows that but the destination's first
// write, for which it asks. Owned by the first loop.
#pragma once

#include <list>

#include "host/role/loops.h"

namespace millpond::host {

class VmMoves {
 public:
  VmMoves(Loops& loops, std::shared_ptr<Common> common)
      : loops_(loops), common_(std::move(common)), tasks_(loops.first().context.env) {}

  // As control::kHandOverVm.
  Task<pb::Done> hand_over(pb::DetachOrder order);

 private:
  struct Move {
    DiskId disk;
    uint64_t migration;
    uint64_t ticket;                // under which writes wait
    std::list<Places::Ref> refs{};  // so that those disks stay on their loops
    bool may_have_committed = false;
  };

  Task<> decide(Move move);
  Task<bool> try_to_decide(Move& move);

  Loops& loops_;
  const std::shared_ptr<Common> common_;
  uint64_t tickets_ = 0;
  TaskGroup tasks_;
};

}  // namespace millpond::host
