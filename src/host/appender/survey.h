// Fences a disk's earlier owners and gathers its record headers.
#pragma once

#include <set>

#include "host/appender/history.h"
#include "host/appender/links.h"
#include "protocol/meta/client.h"

namespace millpond::appender {

// Records that a node lists, but has failed to produce.
using Unreadable = std::set<std::pair<NodeId, Seq>>;

// Asks every member of the disk's epochs until enough have answered. `disk` has the new term. A
// node that lists an unreadable record counts as damaged. `bytes_read` grows by the answers' size.
// If that takes long, `on_delay` is told once of a node that has not answered.
Task<History> survey(Links& links, meta::Client meta, const pb::Disk& disk,
                     const Unreadable& unreadable, uint64_t& bytes_read,
                     std::function<Task<>(NodeId)> on_delay);

// The nodes that are not gone for good. The directory will not do, since it may be out of date.
Task<std::set<NodeId>> registered_nodes(meta::Client meta);

}  // namespace millpond::appender
