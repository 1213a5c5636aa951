// How a drive says that it waits for its log, which is no failure.
#pragma once

#include <string_view>

namespace millpond::cluster {

inline constexpr std::string_view kBlankLogWords = "is blank, and its pool has been in use";

}  // namespace millpond::cluster
