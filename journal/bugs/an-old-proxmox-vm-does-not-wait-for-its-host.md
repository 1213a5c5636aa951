# A Proxmox VM of a machine version before 10.0 did not wait for its host

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** After a restart of the host, the VM's flash confirmed eight writes of UEFI variables, and five to seven were not on the disk. With no fault at all, ten resizes gave the guest about twenty I/O errors.

**Cause.** For these versions Proxmox asks the plugin only for a path. An NBD URI has no place for `reconnect-delay`, so QEMU failed each request that found its connection broken. Flash has no error policy.

**Fix.** Proxmox puts the path into `-drive` as it is. So the path now ends in `#,file.reconnect-delay=…`. To `-drive` the comma begins an option, and to qemu-img, libnbd and QMP all of that is a URI's fragment.
The target of a live `qm disk move` becomes a drive through QMP. There the plugin, which sees `qemu_drive_mirror` among its callers, gives a `json:` name.

| Option | Why not |
|---|---|
| Refuse to start such a VM | Proxmox pins Windows VMs to the version that they were made with |
| Map its disks as block devices | Slower, and each is then another process, so schedules and migrations would take them apart |
| `json:` for every path | `-drive` needs its commas doubled, and everything else needs them single |

**Wrong guesses.** That the option would break a live restore, which nests the path one level deeper. QEMU takes a URI in that place for a file's name, so that has never worked for these versions.
And that `json:` could name the NBD node alone: Proxmox also passes `format=raw`.

**Cost.** It rests on two things that were read in qemu-server's source, and not run under it: that commas are not escaped, and that function's name. If either changes, the VM is as it was before.
A VM that is running gets the delay at its next start or migration.

**Test.** `test_a_vm_of_an_old_machine_version_waits_for_its_host` in `tests/cluster/test_proxmox.py`, with QEMU 7.2.
