// The snapshots that lose writes with a disk's log, and what has been made from them. A disk may go
// on without its last writes, but these would read other bytes than they were made with.
#pragma once

#include <string>

#include "protocol/meta/client.h"

namespace millpond::meta {

// For both, the logs have the disk's records up to `mark`, and the words are empty if there is
// none.

// Names the disk's own snapshots, in words to follow those of its loss. It reads little.
Task<std::string> lost_snapshots(Client meta, pb::Disk disk, Seq mark);

// Tells an operator all that must go before the loss can be accepted. Once that is nothing it stays
// so, since a snapshot or a clone is made only from one that exists, or from a disk that is not
// down.
Task<std::string> casualties_to_remove(Client meta, pb::Disk disk, Seq mark);

}  // namespace millpond::meta
