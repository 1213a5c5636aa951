# Logs that were given up confirm an old read

**Open:** known issue 175.

**Found by** [an independent test of tripwires](../tripwires.md#an-independent-test), by a model, on real processes (1 of 1). It needs no tripwire.

**How it shows.** A host is paused with its clock, and cut off together with two of its disk's logs, which run on. The operator removes both nodes with `--force` and runs `disk accept-loss`. Another host writes. The first wakes, and gives the old bytes.

**Cause.** Two logs [confirm a read](a-host-whose-clock-stood-still-reads-old-bytes.md) unless they have fenced the disk, and no fence can reach these. `accept-loss` takes the operator's word that they are gone.

**It breaks promise 2.** That covers a host that has lost the disk, and the assumption on clocks excuses reads only without `confirm_reads`. The one on lost storage is broken too, but allows errors and a disk that stays down, not old bytes.

**No fix was tried.** A log could stop confirming once it has heard no manager for long, but reads must go on while the managers are away.

**Test.** `Assumptions.NorShouldItReadByLogsThatWereGivenUpWhileTheyRan` is expected to fail.
