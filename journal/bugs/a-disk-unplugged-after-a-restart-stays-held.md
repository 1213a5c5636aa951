# A disk that is unplugged after its host restarted stays held

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** Under libvirt 9.0, `disk detach` refused it, and its next client on that machine got EPERM.

**Cause.** Without `reconnect-delay`, QEMU closes its dead socket and says nothing to the new host process.

**Not fixed.** The host has the same evidence for this QEMU as for an idle one: a live process and no connection.
Releasing one would release the other, and let `disk rm` destroy a running VM's disk. The EPERM's text now names `disk
detach --force`, as the commands' refusal did, and so do vms.md and libvirt.md. With libvirt 9.2 or later the printed
XML has a delay, and QEMU reconnects to close.

**Test.** `tests/cluster/test_holds.py`: `test_a_vm_that_closes_its_disk_after_a_restart_lets_go`, whose case with no
delay is expected to fail.

**Rejected.** Looking whether QEMU's old socket still exists: one that has tried to reconnect and failed need have none
either, and it wants its disk. libvirt does know, so the service that resumes VMs could release the hold at
`device-removed`. That would give a service that runs as root, and has no network today, the power to end holds, and
would miss events while it is down. It was not built, and is the fix that is left to try.

**Tried, for 0.5.0.** A hold now [lists QEMU's sockets](closing-a-second-drive-ends-a-hold.md), so I looked whether their end could release it. With
QEMU 7.2 and no delay, an idle drive kept its socket. An unplugged one had none, and neither had one whose requests had failed while the host
was down. That one came back by itself, but only once its process ran: stopped, it looked unplugged for as long as I left it, and then read its data. So no time
limit is safe.

## Under libvirt

The service now reads every status that libvirt saves. When a disk leaves a VM's XML it tells the host, which makes the attachment idle unless it has a connection. Plain QEMU, and an unplug while the service is down, remain.

**Tests.** `VmOrders.ADiskThatIsUnpluggedAfterARestartIsFree`; `test_a_disk_that_leaves_its_vm_after_a_restart_is_free`.
