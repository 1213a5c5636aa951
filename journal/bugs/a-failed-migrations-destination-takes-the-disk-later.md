# A failed migration's destination took the disk later

**Found by.** An independent test against public reports and outside interfaces, by a model.

**How it showed.** libvirt lost the reply to its last call, and resumed the source, though the destination ran too. That machine's host was paused. When it came back, the stale copy took the disk and wrote over 40 s of the source's work.

**Cause.** The destination's word that its VM had arrived was all that it took, however late. Nobody asked the source.

**Fix.** The source's host gives way only if its QEMU has exited, or while its machine shows that libvirt has stopped it for a migration. The service shows that by a hard link to libvirt's status file. libvirt replaces
that file before it resumes a VM, so the link count falls by itself, and a service that hangs leaves no stale consent. The source's writes wait during the commit that decides.

So that the source's later exit is not taken for consent, three parties call the migration off: the service when the job has ended with the VM still there, the hook `stopped`, and the host when the source writes after the destination has asked.

**Rejected.** Only calling it off: that fails open if the source's service is down. Always waiting for the source's exit: post-copy and UEFI variables write before it. Comparing times: nobody knows when a paused machine's VM arrived.

**Cost.** Post-copy needs the service on the source too.

**With a second fault.** If the source's service was down, the silence of its host counted as consent. Now the destination waits for that host. So a VM whose old machine is lost for good in that moment must be started afresh.
And if the host is down as a resumed source stops, the hook leaves it a file that says so.

**With a reboot.** That lost the file, or gave the hook no turn, and the exit passed for consent. So did the moment between the exit and the hook, and an owner that had restarted quickly did not read the file.
Now one function says whether the source has left. An exit counts only in this boot of its machine, once libvirt has removed the pid file, which it does after the hook.
A word of consent from the hook, in place of its objection, was rejected: after a rollback of the package, every migration would have cut its VM off.

**With several disks.** Each was decided by itself, so a source that was resumed within those milliseconds could keep only some: see [a-vms-disks-move-together.md](../a-vms-disks-move-together.md).

**Tests.** `test_the_destination_of_a_failed_migration_takes_no_disk_later`; `VmOrders.ADestinationTakesNoDiskFromASourceThatMayRun` and those after it.
