// How a caller learns that a server lacks a method, as one of the last release may.
#pragma once

#include <string_view>

namespace millpond::rpc {

// Ends the error.
inline constexpr std::string_view kNotServed = "is not served here";

}  // namespace millpond::rpc
