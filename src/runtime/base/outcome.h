// A plain error tells an operator that a command changed nothing. This marks those that cannot.
#pragma once

#include "runtime/base/error.h"

namespace millpond {

// `error`, with its code, saying once that its command may have been carried out.
Error left_open(const Error& error);
bool says_left_open(std::string_view message);
inline bool is_left_open(const Error& error) { return says_left_open(error.what()); }

}  // namespace millpond
