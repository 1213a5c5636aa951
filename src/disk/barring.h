// Keeps a VM that outlived its host's ownership from reconnecting and resending its writes.
//
// A host that loses a disk while it may have clients is displaced. It is barred once another host
// serves a client, and until an operator attaches the disk there.
#pragma once

#include <string>

#include "meta/records.pb.h"

namespace millpond::disk {

bool is_barred(const pb::Disk& disk, const std::string& host);
void displace(pb::Disk& disk, const std::string& host);
void bar(pb::Disk& disk, const std::string& host);
void unbar(pb::Disk& disk, const std::string& host);
// Throws kBusy if `host` is barred for having lost the disk in `term` or since.
void check_may_unbar(const pb::Disk& disk, const std::string& host, uint32_t term);
// Bars every displaced host but `server`.
void bar_displaced(pb::Disk& disk, const std::string& server);

}  // namespace millpond::disk
