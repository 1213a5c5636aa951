# A rolling restart hangs writes for good after a drive was removed

**Found by** an independent test of network faults and restarts, by a model.

**How it showed.** A drive was taken out of each machine, as the manual says. At the next rolling restart, writes on most hosts were
never answered, and `status` said `ok`.

**Cause.** A drive's ports follow from its place in the configuration, so at that restart each drive listened where its neighbour had.
A host redials the old address every 100 ms, before the directory has the new one, and so its connection for appends reached the
neighbour. That answered each append with "wrong boot", which counted as progress, so the connection was kept. Renewals have their own
connection, followed the directory, and said that all was well.

**Fix.** A connection for appends lasts only while the directory gives the address that it was made to.

**Not chosen.** Dropping the connection at each "wrong boot". That verdict is also the right node's answer after its restart, until the
epoch is replaced. With the metadata away, every disk of the host would send its records again ten times a second. Keeping ports
across restarts would need them stored, and would not help when two machines exchange addresses.

**Test.** `ShiftedPorts.WritesGoOnThroughARollingRestart`, which fails on all three seeds without the fix.
