# A bit that flipped during a destage was served, and then stored

**Found by.** An independent test of the log and destage, by a model.

**How it showed.** One bit of a write was flipped in the host while its batch was being written. Afterwards reads gave the wrong
byte, and a write to another sector stored it under a valid seal.

**Cause.** A record was checked when its batch was assembled. Seconds later the same buffer was copied into the block cache under
a dummy seal, and nothing checked the cache. Reads that mix the tail with the pool also checked a record before their waits and
copied it after them.

**Fix.** The cache gets the true seal, made from the checksum of the block's arrival, and a host checks every block that it finds
there. So a flip before the copy and one after it are the same case. A mixed read copies each piece straight after checking its
record, and checks the copies again after its last wait. The bases of partial blocks carry a checksum from their arrival to their
assembly.

**Cost.** A CRC of each block that is served from a host's cache, and two more of each piece that is read from the tail. That was
not measured.

**Test.** `tests/unit/host/host_memory_test.cc`: `ABitThatFlipsDuringADestageIsNeitherServedNorStored` and
`ABitThatFlipsWhileAReadWaitsForThePoolIsNotServed`. A simulated process now shows a test each buffer that it receives.

**What else was tried.** Checking only as a block enters the cache would have passed the first report, and left a flip in the
cache to be served and stored.

**A write that waits.** Its checksum was taken when it was numbered: after admission, and after the choice of a writer or a
migration. A straight write's seals came later still. So a flip in those seconds was stored as good. `Arrival` now takes the checksums as the last byte
is received, and the appender and the pointer are held to them. A write that has changed closes its connection, and the client sends it again.
That costs one more CRC of each logged write and two of a straight one, on the path of the request, and was not measured. The tests are
`ABitThatFlipsWhileAWriteAwaitsAdmissionIsNotStored` and `ABitThatFlipsBeforeAStraightWriteIsSealedIsNotStored`. The wait of a
migration's first write has the same check, and no test.

**What no fix can cover.** NBD carries no checksum. A bit that flips in the client, in the socket, or in the part of a write that has come while the
rest has not, makes another valid write. The same holds for a reply after its last check. Only ECC memory helps there.
