// Records that a disk has gone on without, since this log was skipped by `start-without`. Belongs
// to the log's thread.
#pragma once

#include "node/log/index.h"
#include "protocol/meta/client.h"

namespace millpond::logstore {

// If the log has any, marks the disk as doubtful. They may be released only once it returns true.
Task<bool> report_skipped(meta::Client meta, NodeId node, const Index& index,
                          meta::Versioned<pb::Disk> disk);

}  // namespace millpond::logstore
