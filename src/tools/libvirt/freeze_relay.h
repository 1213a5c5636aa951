// The host's part of protocol/control/freezes.h.
#pragma once

#include "host/role/service.h"

namespace millpond::libvirt {

// A host's service.
Task<> relay_freezes(cluster::Workplace place, rpc::Router& router);

}  // namespace millpond::libvirt
