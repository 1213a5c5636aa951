# The order of a VM that was given up outlived force

**Found by.** The simulator: seed 9002805, of 10,000 new ones at ae211bd6. Promise 3, "was opened by an attachment that had ended".

**How it showed.** A start was given up while its hook waited. The domain started again, and `disk attach --force` ended that run's attachment. Its QEMU opened the disk all the same, and the VM that force was meant for was refused.

**Cause.** The first order was still in the host, and made a new attachment for the same pid file after force had acted. [The earlier fix](a-late-hook-gives-a-vm-its-disk-back.md) refuses an order once a new process appears, but this one had not yet.

**Fix.** The hook releases a VM that is given up. That now also voids the VM's orders that the host is still working on.

**Wrong guess.** That force had made the new attachment, and the checker was wrong. The record's pid file showed otherwise.

**Not taken.** Letting any later order void an earlier one. A host that wakes may read a stale order last, and would refuse a sound start.

**If the release is lost,** the same race remained. Now an order names its hook's process and that one's libvirt, and is void once either has exited. Both run on the host's machine, which
asks its kernel just before the commit. A counter in the disk's record, raised by force, was the first plan. It costs every start a round trip, every path of force must remember it, and a hook
that has outlived its libvirt could read it anew. `VmOrders.NorDoesOneThatComesAfterItsHookHasExitedUndoForce` was seen to fail without the check.

**Test.** `VmOrders.NorDoesOneWhoseVmWasGivenUpBeforeTheNextHadAProcess`, seen to fail without the fix. Its first staging passed without it: with etcd evenly slow, the release did not overtake the order. The seed passes at ae211bd6 with this fix alone.
