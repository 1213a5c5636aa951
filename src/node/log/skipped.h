// Records that a disk has gone on without, since this log was away at a takeover. The index keeps
// them until the disk's record no longer lists the log. Belongs to the log's thread.
#pragma once

#include "node/log/index.h"
#include "protocol/meta/client.h"

namespace millpond::logstore {

bool has_unreported(const Index::Disk& disk);

// Says in the disk's record what the log has of such records, unless it says as much.
Task<> report_skipped(meta::Client meta, Index& index, const meta::Versioned<pb::Disk>& disk);

}  // namespace millpond::logstore
