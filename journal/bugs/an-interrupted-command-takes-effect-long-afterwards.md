# A `rollback`, `reset` or `rm` that was interrupted is carried out long afterwards

**Found by** an independent test of the operator's commands, by a model. An earlier one had seen a killed `disk detach` carried out 50 s later.

**How it showed.** The commands seemed stuck, since their manager was frozen, and were ended with Ctrl-C. The disks were then used. When the manager
thawed it rolled them back, and acknowledged writes were gone.

**Cause.** Only a living client ended its attempt's era. The handler outlived its connection, and had no deadline.

**Fix.** The client already pinged its manager twice a second. Each ping now returns the manager's own clock from the last answer, which a ping that
was held up cannot forge. A commit or an order goes out only while that is under 1.5 s old. Otherwise the attempt waits for a fresh one, and
fails after 5 s. The manager then also ends the era, which voids orders that are still on their way to a host. A commit that passed the
check expects the revisions that it read, so a pause after it harms nothing that has been used since.

**Not chosen.** Cancelling the handler when the connection closes: a thawed manager may commit before it sees that, and a dead machine
closes nothing. Catching SIGINT would not cover SIGKILL. A fixed deadline would fail long commands. Failing at once on an old proof
would turn a busy client's plain refusals into "may have been carried out".

That left 1.5 s after the command's end, and 7 s for an order that was held up. With a frozen host that was thawed as `disk rm` exited, the disk was removed, in 2 runs of 2.

**So signals are caught as well.** On SIGINT or SIGTERM the command line cancels its call, ends its era, says that the command may have been carried out, and then dies of the signal, so that a shell's loop stops too.
If no manager answers in 5 s it adds "or may yet be". A signal that the process ignores, or that an import handles, is passed on. `clone` is left to finish, since it makes all or none.

**What remains.** After SIGKILL, or a second signal, the outcome is open for those seconds, as for any remote call.

**Tests.** `InterruptedCommands`: `ARollbackDoesNotHappenLongAfterwards`, `ARemovalDoesNotHappenLongAfterwards` and `AForcedDetachThatWasHeldUpCutsNobodyOff`.
For signals, `tests/cluster/test_interrupts.py`.
