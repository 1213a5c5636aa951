// QEMU reconnects by name, and a snapshot's plain name may by then mean another snapshot. So the
// metadata remembers what each such name meant to a QEMU, until a manager hears that it has exited.
#pragma once

#include "protocol/meta/client.h"
#include "protocol/meta/records.pb.h"

namespace millpond::host {

// Gives the layer that `name` meant when the process `who` first opened it: `layer`, if that is
// now.
Task<LayerId> pin_snapshot(meta::Client meta, pb::Hold who, std::string name, LayerId layer);

}  // namespace millpond::host
