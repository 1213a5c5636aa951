// Keeps out the clients that have no hold in a disk's record, since their host served them while
// the metadata was out of reach.
//
// A host that loses a disk without letting go of it is displaced. It is barred once another host
// serves a client or the disk is given other contents, and until an operator names it again. A
// barred host serves only clients that it can tell from those of before: see host/role/welcome.h.
#pragma once

#include <string>

#include "protocol/meta/records.pb.h"

namespace millpond::meta {

bool is_barred(const pb::Disk& disk, const std::string& host);
void displace(pb::Disk& disk, const std::string& host);
// Bars every displaced host but `server`, if there is one, and takes its clients' holds.
void bar_displaced(pb::Disk& disk, const std::string& server = "");

void unbar(pb::Disk& disk, const std::string& host);
// Unbars a host that owns the disk again, and forgets that it ever lost it.
void reinstate(pb::Disk& disk, const std::string& host);

// Whether `host` has lost the disk in `term` or a later one. A command that began in `term`, and
// may have been long on its way, must not lift the bar that followed.
bool evicted_since(const pb::Disk& disk, const std::string& host, uint32_t term);
// Throws kBusy if `host` is barred for having lost the disk in `term` or since.
void check_may_unbar(const pb::Disk& disk, const std::string& host, uint32_t term);

}  // namespace millpond::meta
