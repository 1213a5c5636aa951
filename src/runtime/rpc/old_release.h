// Tells a server of release 0.6.0, with which this program works, from older ones, with which it
// does not. None of them states its version, and nothing tells their clients apart.
#pragma once

#include <string_view>

#include "runtime/io/env.h"

namespace millpond::rpc {

inline constexpr std::string_view kOldRelease = "runs millpond 0.5.0 or earlier";
inline constexpr std::string_view kOldReleaseRemedy =
    "upgrade every machine to 0.6.0 first, and only then to this version";
// Ends the error for a method that a server lacks, as one of 0.6.0 lacks those added since.
inline constexpr std::string_view kNotServed = "is not served here";

// Before any frame has gone over `stream`, to a server of 0.6.0 or earlier. Throws kDenied.
Task<> refuse_old_release(Stream& stream);
// Whether that is why a connection failed, and not its key.
bool is_of_old_release(std::string_view failure);

}  // namespace millpond::rpc
