// What must become true once the faults have stopped. Each step throws an Error that says what
// did not, after a generous wait.
#pragma once

#include "sim/cluster/transfers.h"

namespace millpond::sim {

Task<> await_health(Stage& stage);
Task<> await_reaping(Stage& stage, const Transfers& transfers);
// Reads all that could have been written to every disk and snapshot, and writes to every disk.
Task<> read_everything(Stage& stage, Operator& people);
// Before the world runs: founds the cluster as an earlier release would have, with a host of that
// level which never runs, so that everything is stored plain.
void hold_back_upgrade(Stage& stage, uint32_t level);
// Removes that host, at some time during the chaos.
Task<> finish_upgrade(Stage& stage);
// No node has anything plain left.
Task<> await_conversion(Stage& stage);
// The former master key opens no live block, unless a manager was lost before it had the new one.
Task<> await_rekeying(Stage& stage);
// `millpond check` finds nothing that it cannot mend.
Task<> check_copies(Stage& stage);
// Removes every snapshot and disk. The pool and the metadata store must return to empty.
Task<> delete_everything(Stage& stage);

}  // namespace millpond::sim
