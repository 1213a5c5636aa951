# Closing a second connection ended the hold of a VM that still had the disk

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** After a restart of the host, an idle QEMU opened its disk a second time, read-only, and closed that.
`disk rm` then needed no force.

**Cause.** A client had let go if its last connection said goodbye. The one that the restart broke was not counted.

**Fix.** Once a QEMU has been cut off, its goodbye counts only if it has written or flushed since. QEMU flushes as it
closes a drive that it may write, and not a read-only one.

**Cost.** A QEMU that was cut off and only reads holds the disk until it exits.

**Test.** `tests/unit/host/holds_test.cc`: `OutlastsTheClosingOfASecondDriveOfItsQemu`; `tests/cluster/test_holds.py`:
`test_a_vm_that_closes_its_disk_after_a_restart_lets_go`.

**Rejected.** Counting connections: a reconnection looks like a second opening. Holding until the exit: every unplugging
after a restart would need force. The same rule for every program: a script that opens a disk again, reads it and closes
it has let go.

## A writable second drive

That still ended the hold. On the wire it is the first drive coming back to close: open, flush, goodbye. But the kernel knows more. An idle
drive keeps its dead socket, and one that reconnects closes it first. So a hold lists the inodes of a QEMU's ends of its connections, which
`sock_diag` gives to any user, and a goodbye ends the hold only if none of the others is open. The sockets only ever keep a hold.

**Cost.** A commit when a QEMU reconnects, and a question to the kernel at each local opening. The old rule alone applies if QEMU is in another network
namespace, and for the seconds in which a drive that tried to reconnect to a host that was down waits to try again.

**Test.** Holding.OutlastsTheClosingOfAWritableSecondDrive; `test_a_vm_that_closes_one_of_two_drives_after_a_restart_keeps_the_disk`, with a real QEMU.
