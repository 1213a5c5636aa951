# Drives that were not mounted, or were misnamed, passed for wiped ones

**Found by.** A model's reading of the project's own notes. The wrong path was a lead of an independent test of the operator's tools, by a model.

**How it showed.** Two nodes started on the empty directories under their mounts. Reads gave EIO and an attached disk went down, though nothing was lost.
A mistyped path, once reloaded, replaced a sound drive with no question.

**Cause.** A drive with a blank log and a blank pool joined under a new id, and its registration erased the former one's. To readers and takeovers, that one was then gone for good.

**Fix.** [It does not displace the last keeper](../blank-drives.md) of a group or of an epoch's records, nor a pool that is still at its recorded path. It waits, and `status` says why.

**Cost.** After two nodes are really wiped together, one or both need `node replace-log`. A blank drive is formatted only once a manager answers, and one that replaces another reads the disks' records twice.

**Tests.** `BlankDrives.NoDiskGoesDown...`, `NoReadFails...` and `test_a_mistyped_path_replaces_no_drive`. `OneWipedNodeTakesWritesUnaidedWhileItsPartnerIsDown` holds the other side.
The simulator's late mounts now take whole drives too.
