// One frame of `millpond top`.
#pragma once

#include "tools/cli/output.h"
#include "tools/monitor/observer.h"

namespace millpond::cli {

// The lists share what `height` leaves, and keep their most telling rows.
std::string top_text(const monitor::Observer::View& view, size_t height);

}  // namespace millpond::cli
