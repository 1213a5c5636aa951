// What operators' commands work with. All of it belongs to the manager's thread, and outlives them.
#pragma once

#include "admin/admin.pb.h"
#include "cleaner/cleaner.h"
#include "manager/hosts.h"
#include "manager/overview.h"
#include "meta/catalog.h"

namespace millpond::manager {

inline constexpr Duration kOperatorPatience = 3s;

struct Context {
  rpc::Network& network;
  meta::Client meta;  // gives up within seconds, since an operator is waiting
  Roster& roster;
  const Liveness& liveness;
  Overview& overview;
  Hosts& hosts;
  cleaner::Cleaner& cleaner;

  Env& env() const { return meta.env; }
};

}  // namespace millpond::manager
