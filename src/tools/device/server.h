// The process behind one mapping. It holds the disk's attachment, and ends when its file is closed.
#pragma once

#include <filesystem>
#include <functional>

#include "runtime/os/descriptor.h"
#include "tools/device/held_writes.h"

namespace millpond::device {

struct Served {
  os::Descriptor file;  // open for direct I/O, and for writing unless it is read-only
  bool is_read_only = false;
};

// Leaves a process behind that serves `from` as the new file `path`, and first calls `prepare`
// there. Call it while this process has one thread.
Served start_server(const Export& from, const std::filesystem::path& path, const Arrival& arrival,
                    const std::function<void()>& prepare);

}  // namespace millpond::device
