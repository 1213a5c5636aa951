# A read-only drive stays held after QEMU closes it

Found by an independent test of the reworked holds, by a model. After a restart of the host, a disk that QEMU had only
read stayed held until QEMU exited.

**Cause.** A QEMU's goodbye after a cut counted only once it had written or flushed, in case it was a second drive's. A
read-only drive does neither.

**Fix.** That applies only to a holder that may have written.

**Cost.** A QEMU that has never written the disk, and has it as two drives, lets go by closing one after a cut.

**Test.** Holding.EndsWhenAQemuThatOnlyReadClosesItAfterARestart, in tests/unit/host.
