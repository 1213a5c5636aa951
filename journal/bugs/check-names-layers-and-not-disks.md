# `check` named layers, and never the disks that had lost data

**Found by.** Three independent tests, of the pool, of the operator's tools and of the control plane, each by a model.

**How it showed.** The manual and `status` say to restore or remove the disks that `check` names. It printed only the ids of layers, which no listing shows.
After the guest had written the bad block again it still exited 1, for good.

**Cause.** Findings were worded by layer, and a segment was at fault if a map named any block of it.

**Fix.** For a suspect segment the manager asks each member which blocks it has, finds the map's entries for the bad ones, and follows them down the tree
of layers (`find_readers`). Each disk and snapshot that still sees one gets a line, with the first offset. Those lines are never cut short.
A bad block that nobody reads is no fault. A missing segment is one while any map names it, since that decides whether a lost group may be used again.
"Has lost data" is said only if every member was read. Otherwise the data is "out of reach", so that nobody removes a disk because a node is down.
Disks that are down for lost log records are named too.

**Cost.** One more walk of a map that has a fault.

**Test.** `tests/unit/host/check_test.cc`: `ItNamesJustThoseThatReadALostBlock`.

**Rejected.** Naming everything below the layer: that tells an operator to remove clones which have written over the block.
Having the cleaner empty a segment whose damage is all garbage: once nothing counts that damage, it does no harm.
