// Files and block devices under direct I/O.
#pragma once

#include "runtime/os/loop.h"

namespace millpond::os {

// As Env::open.
Task<std::unique_ptr<File>> open_direct(Loop& loop, std::string path, uint64_t size_if_new);
// As Env::open_to_read.
Task<std::unique_ptr<File>> open_direct_to_read(Loop& loop, std::string path);

}  // namespace millpond::os
