// What a client and the managers both make of an attach command.
#pragma once

#include <string>

#include "protocol/admin/admin.pb.h"
#include "runtime/base/units.h"

namespace millpond::admin {

// A client repeats its announcement while the command runs. The last one lapses in less time than
// it takes to find a host silent, so a command that is over holds up no later failover.
inline constexpr Duration kAnnounceEvery = 300ms;
inline constexpr Duration kAnnouncementLasts = 1s;

// Empty if the managers are to choose.
inline const std::string& host_for(const pb::AttachRequest& request, int name) {
  return name < request.hosts_size() ? request.hosts(name) : request.host();
}

// It leaves a disk with the VM of a silent host, until another VM starts.
inline bool only_prints(const pb::AttachRequest& request) {
  return request.for_libvirt() && !request.token() && !request.force();
}

}  // namespace millpond::admin
