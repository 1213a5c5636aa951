# A forced recovery went on after Ctrl-C

**Found by.** An independent test of the metadata, by a model, on real processes. **It lost data.**

**How it showed.** The command exited on SIGINT and printed nothing. Ten seconds later a manager took the old copy.

**Cause.** Commands are withdrawn by ending their era in etcd. A recovery has no etcd, so it had no era, and nothing else stood in for one.

**Fix.** An interrupted command tells each manager that it has reached, which cancels the recovery and then answers. A killed one stops pinging, and the manager confirms a ping before each step that changes something.
The last commit is never cancelled, so it cannot land after that answer. Pings alone would have left 1.5 s in which an interrupted recovery could still begin.
A recovery that fails once it has begun to fill etcd now exits 3.

**Test.** `ChangedHolders.ARecoveryThatIsWithdrawnOrWhoseClientIsGoneChangesNothing`.
