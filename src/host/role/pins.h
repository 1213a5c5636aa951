// A snapshot's plain name may come to mean another snapshot, and QEMU reconnects by name. So the
// metadata remembers what each such name means to a process, until a manager hears that it has
// exited. A pin is also what lets a VM open a snapshot by its plain name at all.
#pragma once

#include "host/role/opening.h"

namespace millpond::host {

// The id of the snapshot that the name is pinned to for the caller, or zero.
Task<uint64_t> find_pin(meta::Client meta, Caller caller);

// For the process that `pid_file` will name. It replaces the pin of an earlier one.
Task<> pin_for_vm(meta::Client meta, std::string host, meta::Path path, std::string pid_file,
                  uint64_t snapshot);
// Unless that process runs.
Task<> unpin_for_vm(meta::Client meta, std::string host, meta::Path path, std::string pid_file);

}  // namespace millpond::host
