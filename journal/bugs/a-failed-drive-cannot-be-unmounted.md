# A failed drive could not be unmounted

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The manual's replacement of a directory drive stopped at "target is busy".

**Cause.** A failed drive keeps its files open, to serve reads and to find out whether it works again.

**Fix.** After `node away`, a failed drive stops and closes its files, until a reload or the end of its time. The manual and `status` name that step.

Closing them unasked was weighed, and not built. The drive may have a last copy of pool data or of log records, and a start of a failed drive may not bring its reads back.

**Cost.** One more command in a replacement. A drive that fails while it is away serves no reads until that is cancelled. One that hangs, and has not failed, is not closed.

**Test.** `ReleasedDrives`, and `test_a_failed_drive_can_be_unmounted_and_then_waits_for_its_mount` on ext4.
