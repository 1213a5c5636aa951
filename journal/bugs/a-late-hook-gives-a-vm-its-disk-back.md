# A late order of libvirt's hook gave a VM its disk back

**Found by.** The simulator, in seed 320 at 3898392: promise 3, "was opened by an attachment that had ended".

**How it showed.** A hook asked for a disk at 4.33 s, as the manager was cut off, and its VM was given up. The same domain started again at 5.5 s, with the same pid file.
Force took its disk at 7.0 s, and it was refused twice. At 7.31 s it opened the disk as the writer.

**Cause.** That is 3 s after the first order, whose read of the metadata was then tried again. An attachment of the hook's is for whatever process the pid file names, and by then that was
the later run. I read this from the trace, and did not replay that seed with the fix, since other changes had reshuffled it.

**Fix.** libvirt starts a VM only after its hook has the answer. So the host reads the pid file when the order comes, and again in the edit that adds the attachment. If another process
has appeared, it refuses. The commit expects the record's revision, so no force can come between that check and it.

**Test.** `VmOrders.AnOrderThatOutlivesItsHookLetsNoLaterRunIn`.
