// Telling a TCP peer that has vanished from one that is idle, slow or stopped, whose kernel still
// answers.
//
// Keep-alive covers only a connection with nothing to send: otherwise TCP tries for a quarter of an
// hour or more. TCP_USER_TIMEOUT shortens that, but also drops a peer whose window stays full.
#pragma once

#include "runtime/io/task.h"

namespace millpond::os {

inline constexpr Duration kLongestSilence = 75s;

// Has TCP ask the peer of `socket` for an answer while the connection is idle.
void keep_asking(int socket);
// So often that a machine which reboots misses a question.
void keep_asking_often(int socket);

// Returns once nothing has come from the peer of `socket` for `limit`, and TCP has asked it three
// times in vain. While a window stays full, TCP comes to ask only every two minutes.
Task<> until_silent(Scheduler& scheduler, int socket, Duration limit = kLongestSilence);

// For a connection that has been reset: whether that was the first answer after TCP had asked in
// vain, as from a machine that has rebooted. A peer that closes sends its reset unasked, and
// a firewall that has forgotten the connection answers the first question.
bool was_silent_until_reset(int socket);

}  // namespace millpond::os
