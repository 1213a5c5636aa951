# A cache on a file system that hung kept its host from starting

**Found by.** An independent test of clients and caches, by a model.

**How it showed.** With the cache on a FUSE server that was stopped, a new host served nothing for as long as that lasted. `image warm` exited 0 with no bytes held, and blamed a lack of room.

**Cause.** The start looked at the path on the main thread. A warming that ended short was always taken for a full cache.

**Fix.** The look runs on a thread of its own. After a second the host goes on, `status` warns, and the file is opened once the look ends. A warming that ends short while the file is failing exits 1 with that cause.

**Cost.** None while the file system answers.

**Not fixed.** The tester's old host had not exited 15 s after SIGTERM. That was not traced, and nothing was changed for it; it did not recur when the script was run again. `dev ps` still looks at every path.

**Test.** `test_a_host_starts_while_the_file_system_of_its_cache_hangs`.
