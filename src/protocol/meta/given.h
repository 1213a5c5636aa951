// Which hosts a disk's or a snapshot's record gives it to. docs/security.md has the other ways to
// be given one.
#pragma once

#include <set>
#include <string>

#include "protocol/meta/records.pb.h"
#include "runtime/base/error.h"

namespace millpond::meta {

std::set<std::string> hosts_given(const pb::Disk& disk);
bool is_given(const pb::Snapshot& snapshot, const std::string& host);
// Until it is removed, wherever its disk goes.
void give(pb::Snapshot& snapshot, const std::string& host);
Error not_given(const std::string& disk, const std::string& host);

}  // namespace millpond::meta
