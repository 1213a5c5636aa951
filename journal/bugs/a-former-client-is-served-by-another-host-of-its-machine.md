# A former client is served by another host of its machine

**Found by.** An independent test of the core, by a model.

**How it showed.** With two hosts on one machine, a process that had lost a disk on one opened it on the other, and wrote. It could also write the next disk of that name. That breaks promise 3a.

**Cause.** A client is a process *on a host*, and only tokens were looked for among other hosts' lost holds.

**Fix.** `find_lost` looks for processes too. One that has run `disk attach` or `disk migrate` itself, or has lost its hold only to itself, is welcome still: its lost hold is marked `may_move`.

**Rejected, on paper.** Erasing that hold. The process's old connection could then come back to the host that it left.

**Cost.** One optional field, which older releases keep and ignore. They do not set it, so on a machine with several hosts a process that moved a disk under one of them is refused when it next
opens that disk, until it runs `disk attach` through an upgraded manager.

**Tests.** `BarringProcesses`, in tests/unit/host/fencing_test.cc.
