# A VM's disks move together

**Problem.** libvirt resumes a migration's source if it loses the destination's last reply, and then both run. Each disk went to the destination while the source's machine showed it
stopped. A source that was resumed between two disks kept the second, and wrote it while the destination wrote the first. The disks then held two different runs.
With two disks, and the resumption swept over 200 ms beside lost replies and restarts, 9 of 24 stagings broke the rule that one side has both and the other has written neither.

| Option | Why not |
|---|---|
| One record for the VM's migration, which each disk's commit expects | Writes commit nothing. After the first disk has moved, the resumed source still writes the second, which must then follow with writes that the destination's memory does not know |
| The destination writes nothing until it has all | No two runs are mixed, but each side can still be left with some disks, and neither runs |
| A mark in the source's host, which every write looks at | It is lost with that host, and costs each write a look |
| **One commit for all the disks, while the source's writes wait** | Taken. It needs no new record or state |

The hook names the VM's other writable disks in each order. The destination asks the source's host, which reads their records, suspends their writes on every loop, and only then looks whether
the source has stopped. If one has been called off, all are. After a commit whose outcome is unknown the writes wait for a later one that decides.

**Wrong guess.** That ending the source's attachment in the record would stop it. A connection that has written does not look at the record again, and the test's resumed source wrote on. So a disk
that has moved leaves its host before its writes are let go.

**Not covered.** A source whose host runs 0.8.4 gives its disks up one by one. So does one with printed names, which is never asked.

**Tests.** `TwoDisks` and `TwoDisksUnderFaults`, seen to fail without it. The seeded simulator's VMs have one disk each.
