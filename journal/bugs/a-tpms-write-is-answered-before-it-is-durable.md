# After a Proxmox migration, a TPM's write was answered before it was durable

**Found by.** The author of [the fix that caused it](an-aborted-migration-takes-a-tpm.md). An independent test of that fix, by a model, staged it with swtpm.

**How it showed.** The destination was resumed, its TPM confirmed a write, and the node's processes were killed. The write was gone in three runs of three. While another client had QEMU's monitor, the window had no end.

**Cause.** The mapping answered every write from memory until the watcher had seen the VM run, and the watcher only looks now and then.

**Fix.** Each write is judged as it comes. It is answered from memory only if there is no QEMU, or QEMU's first thread sleeps in `recvmsg`, as it does while swtpm loads a state or stops. A guest's command is awaited by another thread.
Any other write waits until the watcher has seen the VM run, or for 2 s, and then takes the disk. So no clock decides that a write may stay in memory.

| Option | Why not |
|---|---|
| Ask QEMU at each write | It does not answer while it loads, and silence proves nothing |
| Hold only the first few writes | Their number depends on swtpm's version |
| Look where the VM's configuration is | Proxmox may resume the VM before that node sees the move |
| Do without the watcher | The source's swtpm could then write the disk long after the destination has read it |

**Cost.** The guest's first write can wait 0.1 s longer, or 2 s if the monitor is busy. A QEMU that waits for swtpm in another way would make a migration 2 s slower, and an abort would take the TPM as in 0.9.0.
QEMU also waits in that call for vhost-user devices, which this takes a migrating Proxmox VM not to have. It ran with QEMU 7.2 and swtpm 0.7, and not under `qm`.

**Test.** `test_a_destinations_tpm_takes_its_disk_once_its_vm_runs_and_before_it_answers_the_guest` in `tests/cluster/test_proxmox.py`. It replaces one that wrote the device by hand in place of swtpm.
