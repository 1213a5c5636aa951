# Commands on a disk that waited for a late node's log never ended

**Found by.** An independent test of the core, by a model.

**How it showed.** After a power cut one node was late. `status` named its log, but `disk detach`, `rm`, `reset`, `rollback` and `snapshot create` gave no answer.

**Cause.** Orders wait for a takeover, and only `status` read the obstacle that it had recorded.

**Fix.** Those commands read it too, and are refused with its words.

**Still so.** The obstacle is recorded after 15 s. A command that comes sooner, and any `disk attach` or export, waits until the disk opens.

**Rejected.** Ending the takeover with an error: VMs that wait for the disk would be refused.

**Test.** `FatalPowerCut.ADetachOfADiskThatWaitsNamesTheLog`.
