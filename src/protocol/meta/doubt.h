// Why a disk has a `doubtful_term`, for operators to read.
#pragma once

#include <string_view>

namespace millpond::meta {

inline constexpr std::string_view kDoubtWords =
    "one of its logs is lost, and another has restarted or ends with a damaged write, so neither "
    "can show that nothing more was acknowledged";

}  // namespace millpond::meta
