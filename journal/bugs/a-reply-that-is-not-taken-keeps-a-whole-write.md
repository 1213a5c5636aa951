# A reply that was not taken kept a whole write in memory

**Found by.** An independent test of races and resources, by a model.

**How it showed.** 250 waiting replies of 4 KiB took a host with `memory = 256M` to 1.1 GiB.

**Cause.** A read that one record covered was answered with a slice of the write's buffer, of up to 32 MiB. Only the slice was
counted. A read that joined a longer load did the same.

**Fix.** Both copy their part, and so does a read of less than a block. The same steps now peak at 76 MiB.

**Cost.** One copy of what is read from the tail. Waiting replies can still keep slabs of the block cache from being reused,
within its size.

**Test.** `tests/unit/host/host_memory_test.cc`: `AReplyThatIsNotTakenDoesNotKeepTheWriteThatItCameFrom`.
`tests/unit/pool/extent_cache_test.cc`: `AShortReadDoesNotKeepTheLongLoadThatItJoined`.

**What else was tried.** Copying whenever a socket has a backlog would copy nearly every cached read of a deep queue.
