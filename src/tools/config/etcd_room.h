// Whether the members of etcd on a manager's machine have room. etcd itself does not say: a member
// whose file system is full seems well, until it has to grow and exits.
#pragma once

#include <functional>

#include "manager/etcd/member.h"

namespace millpond::config {

// The result gives the addresses of those at the host of `manager` that were last seen to be full.
// It never waits for a file system, and none is looked at before its first call.
std::function<std::vector<std::string>()> full_members_beside(
    const std::string& manager, std::vector<etcd::MemberOptions> members);

}  // namespace millpond::config
