// What metadata that has gone back in time needs before it may be used again.
#pragma once

#include "protocol/meta/client.h"

namespace millpond::manager {

// Terms and versions went on counting after the backup was taken, and nodes hold log records and
// segments under those numbers. To count through them again would give two things one name. This
// moves every counter far ahead, by a random amount in case the same backup is restored twice.
// It is harmless to repeat.
Task<> leap_counters(meta::Client meta);

}  // namespace millpond::manager
