# A disk that was never plugged waits for the next VM of that name

**Symptom.** After `disk attach --libvirt --vm VM`, the VM was stopped with the disk still unplugged. The next VM of that name could open the disk.

**Cause.** The attachment was for whatever process the pid file named at its first opening, as at a start, when there is no process yet. The hook releases only the disks in the VM's XML, so nothing ended it.

**Fix.** The command gives the running process, so the attachment is for that alone.

**Tests.** `VmOrders.WhatARunningVmWasGivenIsNotForTheNextOfItsName`, and `test_a_disk_that_was_never_plugged_is_not_for_the_next_run`. Both failed first. Found by a model.
