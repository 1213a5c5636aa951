// Signals that ask a command to stop.
#pragma once

namespace millpond::process {

// Lets the work unwind at its next throw_if_interrupted. A second signal ends the process.
void defer_interrupts();
void throw_if_interrupted();

}  // namespace millpond::process
