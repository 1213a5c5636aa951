# One command for a machine that died in a power cut

**Problem.** Three things wait for such a machine, [and must](ended-epochs.md): etcd, the managers, and the disks that were in use. They took `metadata start-without`, sometimes `metadata trust`, and `node remove --force`.
All three ask the operator for one fact: that no other machine is on an old copy. `status` hid the last in a cause, and advised "make room" and "wait". It also removed a node that might only be late.

**Decision.** `start-without MACHINE` tells etcd's waiting members, has a manager excuse that machine's nodes and no others, and then marks those nodes as skipped. A survey counts a skipped node as gone.
So all other evidence still counts: a disk whose marks show a missing write stays down, and opens when the node is back.

| Where the mark could be | |
|---|---|
| In each waiting disk's epoch | It needs no end, but costs a commit for each disk, under an owner that is in mid-takeover |
| In the node's record (chosen) | One commit. It must end, or a later power cut would skip a sound log unasked. The node's next registration ends it, and a manager does if it hears the same boot again. A host confirms it by a read, since its view may be old |

**A wrong guess.** At first a skipped log counted as gone even if no other could vouch, as beside a wiped one. That recorded a loss, which stayed when the log came back with every write. An independent test, by a model, found it.
Such a takeover now goes on waiting and asking, and only `node remove --force` turns that into a loss.

**If the operator was wrong.** The takeover records the log, its epoch, and the last record that it found. A log that comes back with a later one marks the disk as doubtful before it releases anything.
It cannot tell an acknowledged write from one that was in flight at the cut, so a busy disk may be named in vain. An earlier design kept those records in the log, but no tool could use them.
A node that was cut off, and has not restarted, can get the owner's release first, which [therefore names the skipped logs](bugs/a-skipped-log-released-its-later-writes-unreported.md).

**Checked.** `FatalPowerCut.*`, `test_one_command_starts_the_site_without_a_machine`, and the simulator's `fatal_blackout`.
