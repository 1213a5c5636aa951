// Freezing a guest's file systems for a snapshot. Only libvirt's service on the VM's machine can
// reach its agent, and nothing can call that service, so the host passes the words on.
#pragma once

#include "protocol/control/freezes.pb.h"
#include "runtime/base/units.h"
#include "runtime/rpc/method.h"

namespace millpond::control {

// The service thaws the guest after this, whatever it has heard.
inline constexpr Duration kLongestFreeze = 10s;
inline constexpr Duration kPatienceWithAgent = 35s;

// From a manager. The first returns once the guest is frozen. The second throws unless it has been
// so ever since.
inline constexpr rpc::Method<pb::Freeze, pb::Freeze> kFreezeGuest{0x0bb0, rpc::kToHosts};
inline constexpr rpc::Method<pb::Freeze, pb::Freeze> kThawGuest{0x0bb1, rpc::kToHosts};

// From the service. The first waits a few seconds for any, and gives each until it is named in a
// request. The second returns when it is to thaw, and the third then comes before it does.
inline constexpr rpc::Method<pb::FreezeList, pb::FreezeList> kAwaitFreezes{0x0bb2, rpc::kToHosts};
inline constexpr rpc::Method<pb::Freeze, pb::Freeze> kGuestFrozen{0x0bb3, rpc::kToHosts};
inline constexpr rpc::Method<pb::Freeze, pb::Freeze> kStillFrozen{0x0bb4, rpc::kToHosts};

}  // namespace millpond::control
