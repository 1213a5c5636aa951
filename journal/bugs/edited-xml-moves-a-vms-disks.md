# Edited XML gave a VM's drives other contents

**Found by** an independent test of VMs under libvirt, by a model.

**How it showed.** `virsh restore --xml` or `migrate --xml` kept the stamp, but swapped two of the VM's disks, or named another snapshot. The memory ran on them.

**Cause.** Each disk checks only that this run of the VM had it. A snapshot's printed name was not checked at all.

**Fix.** The hook refuses a disk that has changed its target, and a printed snapshot where there was something else. A restore compares with the XML inside the save. A migration compares with the stamp, which now lists the drives.

**What remains.** `migrate --xml` can still change a printed snapshot: if the XML and its stamp are both from before a change of medium, or if the VM has no other Millpond drive, and so no stamp.
Only the source knows better, and a printed snapshot has no record in which to say so.

**Test.** `test_no_xml_gives_a_vms_drives_other_contents` and `test_no_xml_restores_a_vm_of_printed_snapshots_on_another`. `test_no_stale_xml_migrates_a_vm_onto_an_earlier_medium` is expected to fail.
