// Telling a process that its last run crashed, and was not stopped or killed.
#pragma once

#include <cstdint>
#include <string>

namespace millpond::os {

// Has a crash of this process make the file `path`. Removes the one that is there, and gives its
// time in Unix seconds, or else zero. Call it once.
int64_t exchange_crash_note(const std::string& path);

}  // namespace millpond::os
