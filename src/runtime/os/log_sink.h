// A log whose reader may stall, as journald does on a slow drive, without stopping any thread.
#pragma once

#include <spdlog/common.h>

namespace millpond::os {

// A line is written at once if `fd` has room, so that a crash loses none. Otherwise it waits for a
// thread of the sink's own, among a MiB at most. Later ones are dropped, and the log says how many.
spdlog::sink_ptr make_log_sink(int fd);

}  // namespace millpond::os
