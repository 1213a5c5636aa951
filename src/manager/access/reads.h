// What a host may read of the metadata.
#pragma once

#include <functional>

#include "manager/access/host_caller.h"

namespace millpond::access {

// Whether the key is that of one of the host's pins to a snapshot, or the start of one.
bool is_own_pin(const HostCaller& host, std::string_view key);

// Answers through `read`. Of a disk that the host was not given, it leaves only what a former owner
// needs, and leaves it out of listings.
Task<pb::ReadReply> read_for(HostCaller& host, pb::ReadRequest request,
                             std::function<Task<pb::ReadReply>(pb::ReadRequest)> read);

}  // namespace millpond::access
