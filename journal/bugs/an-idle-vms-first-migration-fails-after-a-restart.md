# Under libvirt 9.0, an idle VM's first migration fails after its host's restart

Open. No data is at risk: the VM runs on, and a second try works.

**Found by** an independent test of clients and caches, by a model.

**How it showed.** A VM had written since its last flush, and was idle while its host restarted. `virsh migrate --live` and `managedsave` each failed once.

**Cause.** libvirt before 9.2 cannot give QEMU a time to wait for its server. QEMU then reconnects only after a request has failed. Here that is the flush with
which it stops the VM, to which no error policy applies.

**If the VM is suspended,** no second try works: QEMU 7.2 says that it "was paused due to previous migration". After `virsh resume` it can be saved, even if it is suspended again first.

**Tried.** A script beside the service waited for the host's socket, and then had QEMU read a sector of each disk four times, 0.3 s apart, with the monitor's `qemu-io` command.
The first migration then worked in 9 of 9 runs, with IDE disks. With `read`, a frozen host blocked QEMU's monitor until it was thawed. With `aio_read` it did not.

So this works, and it was left out as more dangerous than the bug. At each restart of a host it would run a debugging command, which libvirt does not support, in every VM of the machine, and mark them all as tainted.
A fault there would hit them all at once, and virtio, I/O threads and other versions of QEMU were not tried. The reads also race with a migration that begins at once. Today's cost is one repeated command, which libvirt 9.2 removes.

**Not built.** The resume service could suspend and resume every running VM when its host returns, to spend that failure. But libvirt does not record who suspended a VM, so the service
would undo an operator's own suspend, or cross a migration, to save a repeated command.

**Test.** `test_an_idle_vm_migrates_after_its_hosts_restart` is expected to fail.
