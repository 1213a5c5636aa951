# A boot that the hook took for something else missed its reset

**Found by.** Reading, and then shown under libvirt 9.0.

**How it showed.** A VM booted on its last user's data, though its disk had `on-stop`. An `allow-resume` had been left unused, or a definition with a copied stamp had been migrated offline.

**Cause.** The hook must attach the disks before libvirt shows whether the VM boots. A note that was left over made it expect memory, and it must never reset a disk under memory.

**Fix.** The host says when it has left a reset undone. Once QEMU's arguments show a boot, the hook fails that start. The note is spent, so the next start resets. This covers any note that is left over, and no VM without a reset due is refused.

**Cost.** One failed start, in which the guest runs for the moment before libvirt's last hook.

**Rejected.** A better guess at the first hook: no hook announces `virsh snapshot-revert`, and a wrong guess would discard a running VM's disk.

**Test.** `tests/cluster/test_libvirt_resets.py`.
