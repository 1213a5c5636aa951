// The release of etcd that a member runs.
#pragma once

#include "manager/etcd/member.h"

namespace millpond::setup {

// Before a member starts. Throws if the `etcd` in $PATH is missing, is not supported, or cannot
// follow the release that the member ran last. Warns if it is untested.
void check_etcd(const etcd::MemberOptions& member);

}  // namespace millpond::setup
