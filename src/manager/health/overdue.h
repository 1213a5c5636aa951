// A cut between a host and a node takes seconds to be certain, but shows much sooner as an answer
// that is overdue. `status` must not say "ok" in between.
#pragma once

#include "manager/commands/context.h"

namespace millpond::manager {

// Returns once each answer that a host has called overdue since `asked` has come, or been given up.
Task<> await_overdue_answers(const Context& context, Time asked);

}  // namespace millpond::manager
