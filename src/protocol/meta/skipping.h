// Going on without a machine that died in a power cut, on an operator's word that no other has been
// put back to an old copy. See journal/start-without.md.
#pragma once

#include <set>
#include <span>
#include <string>

#include "protocol/meta/records.pb.h"

namespace millpond::meta {

std::string machine_of(const pb::Node& node);

// What an operator can do about whatever waits for those.
std::string start_or_skip(const std::set<std::string>& machines);

// A log that comes back with nothing more stays listed, since it may be a blank or old drive.
void add_skipped_logs(pb::Disk& disk, std::span<const pb::SkippedLog> skipped);

}  // namespace millpond::meta
