# Edited XML gave a VM's drives other contents

**Found by** an independent test of VMs under libvirt, by a model.

**How it showed.** `virsh restore --xml` or `migrate --xml` kept the stamp, but swapped two of the VM's disks, or named another snapshot. The memory ran on them.

**Cause.** Each disk checks only that this run of the VM had it. A snapshot's printed name was not checked at all.

**Fix.** The hook refuses a disk that has changed its target, and a printed snapshot where there was something else. A restore compares with the XML inside the save. A migration compares with the stamp, which now lists the drives.

**Stale XML.** If the XML and its stamp were both from before a change of medium, they agreed. The stamp now counts such changes, and the service notes the count and a checksum of the drives in the VM's attachments.
A migration with a lower count and other drives is refused. The checksum alone would refuse fresh XML whenever the note was late.

**XML that was edited inside a save** was compared only with itself. It is now compared with its stamp too. A stamp can be a moment behind a change of medium, so if they differ, the voucher's checksum of the drives decides
(`test_a_save_fits_though_its_stamp_has_the_medium_before`). Saves of earlier releases have none, and pass.
A VM of snapshots alone has no voucher, so its stamp decides. A plain name counts as a printed one does (`test_no_edit_of_a_save_puts_an_ejected_snapshot_back`).

**A disk that was never plugged.** Its idle attachment passed for a migration's source, so edited XML could put it in another disk's place. Now only one that the VM has opened, and not unplugged, does (`VmOrders.NoVmMigratesOntoADiskThatItHasNotPlugged`).

**What remains.** The note takes a moment, and needs the service and the host. A VM with no Millpond drive but printed snapshots has no attachment to note it in, and libvirt runs no hook on a migration's source.

**Tests.** `test_no_xml_gives_a_vms_drives_other_contents`, `test_no_xml_restores_a_vm_of_printed_snapshots_on_another` and `test_no_stale_xml_migrates_a_vm_onto_an_earlier_medium`.
`test_no_xml_migrates_a_vm_of_printed_snapshots_onto_another` is expected to fail.
