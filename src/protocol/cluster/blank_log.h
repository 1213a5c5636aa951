// How a drive says that it waits for its log, its pool or its mount, which is no failure.
#pragma once

#include <string_view>

namespace millpond::cluster {

inline constexpr std::string_view kBlankLogWords = "is blank, and its pool has been in use";
inline constexpr std::string_view kBlankPoolWords = "is blank, and may not replace the former one";
inline constexpr std::string_view kUnmountedWords = "which is not mounted";

}  // namespace millpond::cluster
