# `check` reads no node's copy of the metadata

Open, as known issue 174. The simulator's seed 4181 found it at fa01d7a8, and fails at da09e73e too.

A bit rotted in one node's copy. `check` found nothing left to mend and `status` said `ok`, so the simulator went on to cut that node's power, wipe another, and empty etcd.
The first node found the damage at its start. `metadata recover` then rightly refused, since two copies of three were gone, and the seed never ended.

**Cause.** A drive's audit reads its pool's records, its log and its label. `history::Copy::scrub` runs only by its own clock, once an hour.

**Tried, and not kept.** `audit_rest` in `node/role/drive.cc` also called `Copy::scrub`. The test's `check` then found the damage. So did that of seed 4181, which passed, though with another trace.
It moves the trace of every seed, and came too late to run those again. Two things need care: the pool's service, whose scrub would make that call, outlives the copy; and `check` should report what it found, and not be clean until the copy is made again.

`KnownStorageFaults.ACheckShouldFindADamagedCopyOfTheMetadata` stages it, and is expected to fail.
