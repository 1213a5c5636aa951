# Drives that were mounted late lost large writes, though every drive came back whole

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A new cluster streamed writes, and lost power. The nodes started on empty mount points, and so as new nodes. With the real
drives back, up to 20 of 24 MiB gave EIO for good.

**Cause.** Groups whose nodes are all gone get new ones once no map names a missing segment. A straight segment that is not yet destaged
is named only by a pointer in a log. The real pools then found that they had left those groups, and deleted them.

**Fix.** Before the walk, the manager has every attached disk destage its pointers, those that are still to be numbered included
(`control::kMapPointers`). A disk that is down or cannot destage holds the reuse up. `check` goes the same way. Nodes also no longer start
[without their mounts](a-mount-hides-writes-to-stand-in-logs.md).

**Cost.** While groups are lost, each try costs a destage of every attached disk, and `check` a second walk. An older host does not know the
order, so such groups wait until it is upgraded or its disks are detached.

**Tests.** `StraightWrites.OneOutlastsDrivesThatAreMountedLate`, and for the other side `LostNodes.AnAttachedDiskDoesNotKeepEmptyGroupsFromReuse`.

**Rejected.** Waiting only for disks with a recorded loss: a disk's logs may be on other nodes than its segments. Waiting for each disk's next
destage: an idle one has none.
