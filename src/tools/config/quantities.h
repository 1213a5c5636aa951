// Sizes and durations as people write and read them.
#pragma once

#include <string>
#include <string_view>

#include "runtime/base/units.h"

namespace millpond::config {

// As for qemu-img: 512, 64K, 1.5G, in powers of 1024; 40g and 40GiB too. Throws kInvalid.
uint64_t parse_size(std::string_view text);
// 500ms, 75s, 1h30m, or a number of seconds. Throws kInvalid.
Duration parse_duration(std::string_view text);

// Throws kInvalid if `text`, given where a path belongs, looks like a size or a yes or a no.
void require_path(std::string_view text);

// Exact, for parse_size: "1536M".
std::string exact_size(uint64_t bytes);

}  // namespace millpond::config
