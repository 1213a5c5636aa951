// What virtual machines do with their disks.
#pragma once

#include <vector>

#include "sim/cluster/guest.h"

namespace millpond::sim {

// A disk of a few windows, or else a huge one whose windows lie far apart.
uint64_t draw_disk_size(Stage& stage);
// The only ranges of a disk of this size that guests touch, as reads.
std::vector<Request> windows_of(const Plan& plan, uint64_t size);

// One virtual machine's life: bursts of random requests, then a shutdown or a crash. Like the
// destination of a migration, it may only read at first.
Task<> live(Stage& stage, Target target, Time writes_from = Time::min());
// A migration's destination that writes at once, as one that copies the source's storage does.
Task<> mirror(Stage& stage, Target target, Duration patience);
// All that is done with a name that was printed. A tool may make two connections, and a tool's or a
// relayed name may be used by one client after another.
Task<> use_name(Stage& stage, Target target, Time writes_from = Time::min());

}  // namespace millpond::sim
