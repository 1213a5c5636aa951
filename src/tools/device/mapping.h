// Disks as block devices of this machine. A mapping is a loop device, on a file that a process of
// its own serves from the host. The file's path names the host's socket and what is mapped, so the
// kernel's list of loop devices is the only record, and cannot be out of date. These calls block.
#pragma once

#include <string>
#include <vector>

#include "tools/device/held_writes.h"

namespace millpond::device {

struct Mapping {
  std::string name;  // DISK or DISK@SNAPSHOT
  std::string socket;
  std::string device;
  std::string token;  // of a snapshot's printed name: it tells the snapshot from its namesakes
};

// By name.
std::vector<Mapping> mappings();

// Empty unless that is a snapshot's printed name.
std::string token_in(const std::string& export_name);

// Throws kDenied unless this process may make and remove mappings.
void require_root();
// If the disk has a mapping that works, returns that one, at the size that it last saw. Only
// otherwise does it call `attach`, for the name of an export at `socket`. A mapped disk keeps its
// name, but a snapshot may lose it to another, so for a snapshot `attach` is always called.
// `arrival` is for a new mapping of a migration's destination.
Mapping map(const std::string& name, const std::string& socket,
            const std::function<std::string()>& attach, const Arrival& arrival = {});
// Returns once its writes are durable and its process has ended. Throws kBusy if the device is
// mounted, or open: then it goes once it is closed. With `force` its requests fail from now on.
void unmap(const Mapping& mapping, bool force);

}  // namespace millpond::device
