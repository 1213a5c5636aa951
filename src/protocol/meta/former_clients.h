// A host of 0.8.4 with `open_by_name` lets any process open a disk by its plain name, unless the
// disk has a *pin* for it: its ended attachment. Such a host can be started until the upgrade is
// complete, so pins stay with a disk's name for that long.
#pragma once

#include "protocol/meta/client.h"
#include "protocol/meta/records.pb.h"

namespace millpond::meta {

// Whether it becomes a pin when it ends.
bool leaves_pin(const pb::Attachment& attachment);
// For a disk that gives up its name.
void pass_on_pins(Transaction& transaction, const pb::Disk& disk);
// For one that takes a name.
Task<> inherit_pins(Reader& reader, Transaction& transaction, pb::Disk& disk);

}  // namespace millpond::meta
