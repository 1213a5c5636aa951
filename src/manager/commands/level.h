// Keeps commands that store new forms from a cluster whose upgrade is not complete.
#pragma once

#include "manager/commands/context.h"
#include "protocol/cluster/level.h"

namespace millpond::manager {

// `what` is a plural.
inline void require_tenants_level(const Context& context, std::string_view what) {
  if (context.overview.directory().view().level() >= cluster::kTenantsLevel) return;
  if (!context.overview.knows_one_below(cluster::kTenantsLevel)) {
    throw Error(Code::kUnavailable, "this manager has yet to hear that all others run 0.9.0");
  }
  throw Error(Code::kBusy, "{} need Millpond 0.9.0 on every machine: finish the upgrade", what);
}

}  // namespace millpond::manager
