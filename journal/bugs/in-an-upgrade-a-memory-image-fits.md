# A memory image from the middle of an upgrade was restored

**Found by** an independent test of VMs under libvirt, by a model.

**How it showed.** The new package was installed, and the host of 0.8.0 not yet restarted. A memory image of a VM that wrote on was restored, even after the upgrade.

**Cause.** Such a host takes all of a stopped VM's memory to fit until it is told otherwise, and the new service had stopped telling.

**Fix.** After each copy of a VM's memory the service sends that old order again. Newer hosts do not serve it.

**What remains.** While the host is of 0.8.0, that needs the service to run.

**Test.** `test_a_memory_image_from_before_its_hosts_upgrade_is_not_restored`.
