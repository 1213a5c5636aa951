// `millpond slow --disk --since`.
#pragma once

#include "tools/cli/context.h"

namespace millpond::cli {

// For people, only the `count` periods with the highest p99.
void show_history(Context& context, const std::string& disk, Duration since, size_t count);

}  // namespace millpond::cli
