// Why a disk has a `doubtful_term`, for operators to read.
#pragma once

#include <string_view>

namespace millpond::meta {

inline constexpr std::string_view kDoubtWords =
    "one log has a last write that is torn or damaged, and the log that could tell whether it was "
    "acknowledged is lost; or a log that it was started without has come back with later writes";

}  // namespace millpond::meta
