// What metadata that has gone back in time needs before it may be used again.
#pragma once

#include "protocol/meta/lineage.h"

namespace millpond::manager {

// Terms and versions went on counting after the backup was taken, and nodes hold log records and
// segments under those numbers. To count through them again would give two things one name. So
// every counter is moved far ahead: first the leap is chosen and recorded, and then it is made.

// One that passes `earlier`, and every counter. It is partly random, in case the same backup is
// restored twice and no node remembers the first time.
Task<uint32_t> choose_leap(meta::Client meta, uint32_t earlier);
// Likewise, if no counter is past `last`.
uint32_t leap_after(Env& env, uint32_t last);

// Makes the leap that `lineage` records. Any number of managers may do so at once: no counter
// leaps twice, and nothing is changed once that record has. Throws kUnavailable if it has.
Task<> leap_counters(meta::Client meta, meta::Versioned<pb::Lineage> lineage);

}  // namespace millpond::manager
