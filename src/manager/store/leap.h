// What metadata that has gone back in time needs before it may be used again.
#pragma once

#include <span>

#include "protocol/meta/lineage.h"

namespace millpond::manager {

// Terms and versions went on counting after the state that was recovered, and nodes hold log
// records and segments under those numbers. To count through them again would give two things one
// name. So every counter is moved far ahead: a recovery records the leap, and then it is made.

// That any counter among the records shows.
uint32_t last_leap_in(std::span<const pb::Entry> entries);
// It is partly random, in case the same state is recovered twice and no node remembers the first.
// Where nodes that may have later copies are silent, it also clears three leaps that only they
// know.
uint32_t leap_after(Env& env, uint32_t last, bool may_have_missed_some);

// Makes the leap that `lineage` records. Any number of managers may do so at once: no counter
// leaps twice, and nothing is changed once that record has. Throws kUnavailable if it has.
Task<> leap_counters(meta::Client meta, meta::Versioned<pb::Lineage> lineage);

}  // namespace millpond::manager
