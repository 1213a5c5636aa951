# A disk with no `<reconnect>` and no error policies gives errors when its host restarts

Open.

**Found by** an independent test of clients, by a model.

**How it showed.** A hand-written overlay had a Millpond `<backingStore>`. After a restart of the host, its guest got two read errors.

**Cause.** With that XML, QEMU fails a request on a broken connection by itself, and tells the guest. No host is asked.

**Tried.** A hook that adds both to the XML. Under libvirt 9.0 and 11.3 that worked at a restore, and was ignored at a boot.

Refusing such XML in the hook. That refused a VM with a plain read-only disk, which boots today. The manual also has users leave the policies out, so that a guest sees a damaged block.

**Test.** `test_a_backing_disk_gives_no_error_after_a_restart` was expected to fail.

**Since.** The hook refuses this: see [libvirt-refusals.md](../libvirt-refusals.md).
