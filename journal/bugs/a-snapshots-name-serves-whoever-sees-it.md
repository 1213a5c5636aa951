# A snapshot's printed name serves whoever sees it

Open.

**Found by** a reading of the manual, by a model.

**Cause.** The name is on QEMU's command line, and is promised to open that snapshot for any client on any host.

**Designed, and not built.** `disk attach --qemu` could print a random name that is pinned to one host and its first process. That withdraws the promise. And a migration under plain QEMU gives the destination
the source's name for a snapshot, since `disk migrate` takes only disks.

Under libvirt, a snapshot's plain name already opens for its own VM alone.

**Test.** `KnownClientFaults.ASnapshotsPrintedNameOpensOnlyOnItsHost` is expected to fail.
