// Who reads a snapshot. Each connection has an attachment, which like a disk's outlasts its host's
// process, and which only that host can see to be over. So whoever would remove the snapshot asks
// the host, and goes on without one that is silent.
//
// A thousand VMs may open one snapshot together. So its own record lists only their hosts, in
// `read_on`, and each host keeps their attachments in a record of its own. One commit changes both.
#pragma once

#include <string>

#include "protocol/meta/keys.h"
#include "protocol/meta/readers.pb.h"

namespace millpond::meta {

inline Prefix<pb::Readers> readers() { return {"readers/"}; }  // by host

// For a printed name that opens the snapshot only on `host`. It gives away neither the snapshot's
// id, which opens it on any, nor another host's token.
uint64_t token_on(const std::string& host, const pb::Snapshot& snapshot);
// Whether a name with that token means the snapshot on `host`.
bool opens_on(const std::string& host, uint64_t token, const pb::Snapshot& snapshot);

}  // namespace millpond::meta
