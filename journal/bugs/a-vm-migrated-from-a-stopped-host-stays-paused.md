# A VM that migrated from a stopped host stayed paused

**Found by.** An independent test of VMs under libvirt, by a model.

**How it showed.** A host got SIGTERM, and its VM was migrated. That succeeded, but the VM stayed `paused (I/O error)` until that host was back. After SIGKILL it ran.

**Cause.** The XML named a symbolic link to the host's socket. A host that stops removes its socket, and `weakly_canonical` does not follow a link that dangles. So the hook and the service
took the VM's disks for another server's, and did nothing: they would not have vouched for a save either. It was no race.

**Fix.** Links are followed whether or not the socket is there.

**Wrong guesses.** That `VmDisks::leave` failed and dropped its error, and that it was sent to the stopped host. A trace showed that it was never called.

**Test.** `test_a_vm_migrates_away_from_a_host_that_is_down[stopped]`.
