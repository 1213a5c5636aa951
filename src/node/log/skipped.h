// Records that a disk has gone on without, since this log was skipped by `start-without`. Belongs
// to the log's thread.
#pragma once

#include "node/log/index.h"
#include "protocol/meta/client.h"

namespace millpond::logstore {

// Whether the log has any of the release's disk. It must then wait for report_skipped.
bool has_skipped_records(NodeId node, const Index& index, const pb::Release& release);

// If the log has any, marks the disk as doubtful. They may be released only once it returns true.
Task<bool> report_skipped(meta::Client meta, NodeId node, const Index& index,
                          meta::Versioned<pb::Disk> disk);

}  // namespace millpond::logstore
