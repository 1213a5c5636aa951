# A VM that migrates from a stopped host stays paused

Open. No cure was tried.

**Found by.** An independent test of VMs under libvirt, by a model.

**How it shows.** A host gets SIGTERM, and 6 s later its VM is migrated. That succeeds, but the VM stays `paused (I/O error)`: "the VM may still run on host0". It runs once that host is back.
It showed in 4 runs of 4. After SIGKILL, 10 of 10 passed.

**Cause.** Not found in full. The disks keep the source's attachment, so the hook's `VmDisks::leave` has not taken effect. That is tried once, its errors are dropped, and the service does not repeat it.
Why the signal matters is unknown: libvirt's status at the hook is the same after both.

**Test.** `test_a_vm_migrates_away_from_a_host_that_was_stopped_in_good_order` is expected to fail.
