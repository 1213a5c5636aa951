# A reader on the old host passed for a migration's source

Fixed, but for a second migration where the reader is itself a VM. No data is at risk in that case.

**Found by** an independent test of VMs under libvirt, by a model.

**How it showed.** A VM migrated while a script read its disk on the old host, and did not write afterwards. A second start on the old host succeeded, and the two VMs wrote in turn. Or the next migration cut the running VM off until the script exited.

**Cause.** Any hold on another host counted as the source. So the VM stayed a visitor for ever: newcomers were let past it, and the next leave ended its visit.

**Fix.** A visitor's hold lists the clients that may be its source (`Hold.sources`): those that held the disk when it came. If it is a QEMU and so is one of them, programs that run no VM and have not written are left out. The disk follows once all of the listed have gone. Only they let a newcomer past the visitor, and no other client elsewhere may write while the migration is pending. A hold that an older host granted has no list, and behaves as before.

**Rejected.** Taking the recorded writer for the source. That is merely the first client to open the disk, which may be the reader.

**What stays open.** If the reader is a VM too, nothing says which of the two is moving. The visitor stays one until it writes or both have gone, and a further migration cuts it off. We tried moving the disk as soon as any listed client had gone. That cured the second migration, but when the other VM closed the disk during a migration, the running source lost it (`ThatIsAVmTheSourceKeepsTheDiskWhenThatGoes` failed), so we took it out. A cure needs the VM's identity in its hold.

**Cost.** The reader loses the disk when the source exits, as it did at the destination's first write. A client that opens the disk on the old host during a migration cannot write.

**Tests.** `MigratingBesideAReader` in `tests/unit/host/migration_test.cc`. Three failed without the fix. `ThatIsAVmTheNextMigrationLeavesTheVmItsDisk` is expected to fail.
