# A bit that flipped in a waiting write hung its disk, and slowed its host

**Found by.** An independent test of the log and destage, by a model.

**How it showed.** A write had one copy, and was flipped in the host before the other nodes returned. It was never answered, and
other disks' writes took 210 ms.

**Cause.** The host sent the buffer again unchecked. The node closed the link that all the host's disks share, and the host sent
it again on each new one.

**Fix.** A record is checked whenever it is sent after a wait. If it has changed, the tenure ends: the connection closes, the
takeover finds any good copy, and the client sends the write again. A spoiled compressed form is made again. A takeover also took
a new checksum of records that it had fetched long before, and now keeps theirs. A pointer is checked before it is followed.

**Cost.** A CRC for each hedge or resend. The guest reconnects once.

**Test.** `tests/unit/host/host_memory_test.cc`: `ABitThatFlipsBeforeTheSecondCopyClosesOnlyItsOwnDisk`.
