# After the destination's machine failed, every retry of a migration was refused

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** `disk migrate` exited 0, and each new destination was told that the disk was in use.

**Cause.** The dead destination's hold still said that it was visiting, so the command kept the leave for it.

**Fix.** The command asks the destination's host, and keeps the leave only for a visitor that is connected.

**Cost.** One question, of at most 1 s, when a command is repeated.

**Test.** `tests/unit/host/migration_test.cc`: `IsRetriedAfterTheDestinationsMachineFails`,
`ARepeatedCommandLeavesADestinationAlone`.

**Rejected.** Opening a leave again once its client has gone: a VM that is started twice could use it.
