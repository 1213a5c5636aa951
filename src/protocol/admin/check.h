// Watching a `check`.
#pragma once

#include "protocol/admin/methods.h"

namespace millpond::admin {

// How far the kCheck with that `run` has come, as of a few seconds ago. Any manager can tell.
inline constexpr rpc::Method<pb::CheckRequest, pb::CheckReport> kCheckProgress{0x0a43};

}  // namespace millpond::admin
