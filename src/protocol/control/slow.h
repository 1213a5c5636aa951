// How `millpond slow` asks a host.
#pragma once

#include "protocol/control/slow.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::control {

inline constexpr rpc::Method<pb::SlowQuery, pb::SlowRequests> kSlowRequests{0x0540};

}  // namespace millpond::control
