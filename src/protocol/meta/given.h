// Which hosts a disk's record gives it to. docs/security.md has the other ways to be given one.
#pragma once

#include <set>
#include <string>

#include "protocol/meta/records.pb.h"
#include "runtime/base/error.h"

namespace millpond::meta {

std::set<std::string> hosts_given(const pb::Disk& disk);
Error not_given(const std::string& disk, const std::string& host);

}  // namespace millpond::meta
