# Old metadata, or an accepted loss, let a VM go on with older bytes

**Found by.** A review of the design, and an independent test of restores, both by a model. The case of `accept-loss` was only read, and was then staged.

**How it showed.** After etcd went back and `resume-deletion` was run, a running VM reconnected, read bytes older than its last write, and wrote on. A token that had been ended
by force wrote again after a restore. A VM that had waited for a disk that was down went on after `accept-loss`.

**Cause.** A leap and an accepted loss only flagged the attachments, so that no save would fit. The next opening cleared the flag.

**Fix.** Both now end every attachment and any migration, in the commit that takes the disk back. A takeover that is merely in doubt of one torn write still only flags them: it follows an
ordinary power cut, and that write was most likely never acknowledged.

**Cost.** VMs must be started afresh after any restore, even one that lost nothing. The manual already had them stopped first.

**What that bred.** An independent test found health `ok` for a disk that was down. Only a takeover records a loss, and the VM's reconnection had been what caused one.
A manager now has each owner take its disks over after a leap, and `status` counts them as unserved until then.

**By plain names.** With `open_by_name`, the older metadata may never have known the client. A host refuses the name to any QEMU that started before it heard of the leap.
So that a restart does not forget that, the host's record has the leap, and the time of its first start under it. Other programs do not reconnect unasked, and are not refused.

**Tests.** `tests/unit/host/older_contents_test.cc`.
