# Two nodes that waited for their pools were said to send no heartbeats

**Found by.** Recorded during development, and staged in the simulated world.

**How it showed.** Two partners started with their logs and without their pools. Both ran, and `status` advised starting or removing them.

**Cause.** A blank pool waited for its partners only while it was being opened, on the pool's thread, which reports nothing until then.

**Fix.** The drive asks the same question before it opens anything, along with its other waits for a mount. That changes nothing in the metadata, and the pool still asks for itself before it formats.

**Cost.** One more reading of the groups, and one more ping of each node, when a pool is replaced.

**Still so.** If the partner goes between the two questions, or the first gets no answer from the metadata, the drive waits as before, and only its own log says why.

**Test.** `BlankDrives.PoolsThatWaitForEachOtherAreNamed`.
