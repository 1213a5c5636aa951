# A save fits a renamed or replugged disk

**Symptom.** Under real libvirt, a saved VM resumed on contents that it had not left, in two ways.

1. After `virsh managedsave`, `disk rename` swapped the names of the VM's two disks. `virsh start` resumed it with each in the other's place.
2. `virsh blockcopy --pivot` moved a running VM off its disk, a snapshot was taken, and a second copy moved it back. It was saved, the disk was rolled back to that snapshot, and the save resumed.

**Cause.** A disk lists the processes that have let go of it since its last write, and a snapshot copies the list. That took a process to stand for one state of one disk.
But it is on the list of each of its disks, and it can let go of one and run on.

**Fix.** A rename empties the lists of the disk and its snapshots. `disk attach --vm` takes the running VM off them, which costs no save its match, since a VM that runs has not been saved.

**Not chosen.** A disk's name in its list would let a save outlast a rename and its undoing, which now needs `allow-resume`, but does nothing for the second way. Listing a process only once it has
exited needs its host to be there then, and a save must be restorable when that has died.

**Tests.** `VmOrders.ASaveDoesNotFitItsOtherDiskUnderThatName` and `ASaveDoesNotFitASnapshotFromWhenItsDiskWasUnplugged`. Both failed first. Found by a model.
