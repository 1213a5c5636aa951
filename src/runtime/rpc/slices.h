// Sending a long call a slice at a time, so that its sender can pause while the link is wanted.
#pragma once

#include <functional>

#include "runtime/rpc/connection.h"

namespace millpond::rpc {

// Waits, and gives the most bytes that may go next.
using NextSlice = std::function<Task<uint64_t>()>;

// The connection must be the caller's own, and have one call at a time. A call that is cancelled
// while it is being sent closes it. Its timeout begins once it has been sent.
void send_calls_in_slices(Connection& connection, NextSlice next_slice);

}  // namespace millpond::rpc
