# Edited XML gave a VM's drives other contents

**Found by** an independent test of VMs under libvirt, by a model.

**How it showed.** `virsh restore --xml` or `migrate --xml` kept the stamp, but swapped two of the VM's disks, or named another snapshot. The memory ran on them.

**Cause.** Each disk checks only that this run of the VM had it. A snapshot's printed name was not checked at all.

**Fix.** The hook refuses a disk that has changed its target, and a printed snapshot where there was something else. A restore compares with the XML inside the save. A migration compares with the stamp, which now lists the drives.

**What remains.** The hook does not look at a VM whose new XML has no Millpond disk but printed snapshots.

**Test.** `test_no_xml_gives_a_vms_drives_other_contents`.
