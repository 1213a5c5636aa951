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

**Before the note.** The note takes a moment, and needs the service. So the stamp names the VM's host, and the destination's hook asks that which snapshots the source's QEMU has open.
If it has one that the XML lacks, and lacks one that the XML has, the migration is refused. Either alone is ordinary: an idle drive has no connection after a restart of the host.
The question can add 5 s to a migration.

**A VM of printed snapshots alone** had no stamp. It now gets one, and the same checks. It still needs no service: with no stamp it passes, as the saves of earlier releases must.
It has no voucher, so if its stamp is behind at a save, the hook notes its true drives, on that machine and until a reboot. Elsewhere such a save needs `allow-resume`.

**What remains.** libvirt runs no hook on a migration's source, and tells the destination's nothing of `--xml`. Take a service that is behind, and a host that is down, or has restarted since the change, or a change that was a bare eject.
The destination then hears the same from a plain migration of a VM whose drive is idle and unchanged. Refusing both would keep VMs from leaving a failed host.

**Tests.** `test_no_xml_gives_a_vms_drives_other_contents`, `test_no_xml_restores_a_vm_of_printed_snapshots_on_another`, and `test_no_stale_xml_migrates_a_vm_onto_an_earlier_medium` with the three after it.
`test_no_stale_xml_migrates_a_vm_whose_service_and_host_are_down` was expected to fail.

**Since.** The hook refuses this: see [libvirt-refusals.md](../libvirt-refusals.md).
