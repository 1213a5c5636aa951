# `host ls` called a host drained while a VM still needed it

**Found by.** A model that mended `host drain`, as the remainder of that fix.

**How it showed.** A failover had moved an idle VM's disk elsewhere. `host drain` named the VM, but `host ls` said `drained`.

**Cause.** The listing counted the disks that the host owned, and not its clients.

**Fix.** The managers' census of disks also notes where each is in use. A host is drained once it has neither, and never while etcd is away, when nobody knows.

**Also.** While a drained node stood in for a dead one, `status` still said that writes might wait. It now says that the drain is set aside.

**Tests.** `AHostIsNotListedAsDrainedWhileAnIdleVmNeedsIt`, which was an expected failure, and `NeededDrainedNode.StandsInForOneThatIsDownAndIsEmptiedAgainAfterwards`.
