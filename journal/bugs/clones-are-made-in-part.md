# `clone --count` made some of its clones, and could not be finished

**Found by.** An independent test of operators' commands, by a model.

**How it showed.** Somebody took the last name while 10,000 clones were being made. The command exited 3 with 9,976, and a repeat
said that the first exists.

**Cause.** etcd takes 29 clones in a commit. Nothing undid the earlier commits after a refusal, and a new command could not tell
them from other people's disks.

**Fix.** A `CloneBatch` record, which every commit expects, says who is running the batch. A refusal is written there first, which
stops commits that are still on their way, and then the clones are removed. One whose record has changed since its receipt has
been used, and stays; the command then exits 3. The record's key is made of the command's arguments, so the same command takes
over an unfinished batch, and the earlier one, if it still runs, exits 3.

**Cost.** Two more commits and a second reading of the names, for more than 29 clones. New keys under `receipt/`, which earlier
releases ignore. The clones can be seen before the last is made, and those of a command that exited 3 stay until it is run again.

**Test.** `tests/unit/manager/clones_test.cc`: `ANameThatIsTakenOnTheWayLeavesNoClone` and the four after it.

**Tried, or set aside.** Hidden clones that one commit publishes would be truly atomic, but every host and command that reads a
name would need a second read, and hosts of earlier releases would not make it. Reserving the names would not stop the snapshot's
removal, and would need its own reaper. Neither was built.
