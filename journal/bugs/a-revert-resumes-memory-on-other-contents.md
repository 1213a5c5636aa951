# `virsh snapshot-revert` resumed memory on other contents

**Found by.** An independent test against public reports and outside interfaces, by a model.

**How it showed.** A VM with a local qcow2 read a Millpond snapshot, which was replaced. A revert exited 0, and the guest read other bytes than it remembered.

**Cause.** A revert runs no hook `restore`, and has no `-incoming`, so it passed for a boot. And a VM that only read was let in unchecked by any way.

**Fix.** The hook `started` knows [each way of loading memory](../vouching-for-saves.md#how-libvirt-loads-memory). Memory that no hook announced runs only if the VM has nothing but snapshots, and its stamp names the same ones.

**Test.** `test_a_revert_to_libvirts_own_snapshot_is_checked`.
