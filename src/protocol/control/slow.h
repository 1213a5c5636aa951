// How `millpond slow` asks a host.
#pragma once

#include "protocol/control/slow.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::control {

inline constexpr rpc::Method<pb::SlowQuery, pb::SlowRequests> kSlowRequests{0x0540, rpc::kToHosts};

// The one queue that is on a manager, which its step names by its address.
inline constexpr std::string_view kMetadataQueue = "metadata";

}  // namespace millpond::control
