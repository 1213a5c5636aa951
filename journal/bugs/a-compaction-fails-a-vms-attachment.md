# A compaction of etcd failed the start of a VM

**Found by.** One of the simulator's first 200 seeds with attachments, by a model.

**How it showed.** `kAttachVm` for a snapshot failed with "revision 69 is not kept".

**Cause.** Only the order's path for disks began again after a lost race. Its path for snapshots did not. By the code, nor did `kReleaseVm`, the first read
of `kConfirmVm`, or a client's opening of a snapshot.

**Fix.** All of them go through `despite_lost_races`.

**Test.** `VmOrders.ACompactionOfTheMetadataFailsNoStartOfAVm`, which fails without the fix.
