# Closing a second connection ended the hold of a VM that still had the disk

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** After a restart of the host, an idle QEMU opened its disk a second time, read-only, and closed that.
`disk rm` then needed no force.

**Cause.** A client had let go if its last connection said goodbye. The one that the restart broke was not counted.

**Fix.** Once a QEMU has been cut off, its goodbye counts only if it has written or flushed since. QEMU flushes as it
closes a drive that it may write, and not a read-only one.

**Cost.** A QEMU that was cut off and only reads holds the disk until it exits. A second opening that is writable still
ends the hold as it closes.

**Test.** `tests/unit/host/holds_test.cc`: `OutlastsTheClosingOfASecondDriveOfItsQemu`; `tests/cluster/test_holds.py`:
`test_a_vm_that_closes_its_disk_after_a_restart_lets_go`.

**Rejected.** Counting connections: a reconnection looks like a second opening. Holding until the exit: every unplugging
after a restart would need force. The same rule for every program: a script that opens a disk again, reads it and closes
it has let go.
