# A migrated VM got a second writer on its old host

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** Its source had a token and was killed. Before the VM had written, another client on the old host
wrote, and both were acknowledged.

**Cause.** A destination is in nobody's way on a host where its source is, and the source's suspended hold counted for
every client there.

**Fix.** A suspended hold is a source only for its own client.

**Cost.** None.

**Test.** `tests/unit/host/tokens_test.cc`: `AKilledSourceLetsNobodyInBesideTheVmThatMoved`.
