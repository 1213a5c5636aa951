// Numbers as messages and reports give them to people.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace millpond {

// Of each power of 1024, from the first.
inline constexpr std::string_view kSizePrefixes = "KMGTPE";

// Rounded: "1.5 GiB".
std::string human_size(uint64_t bytes);
// "1 disk", "2 disks".
std::string count_text(uint64_t count, std::string_view noun);
// Rounded down: "45 s", "90 min", "26 h", "7 d".
std::string seconds_text(uint64_t seconds);

}  // namespace millpond
