# Replies that clients did not take were outside a host's `memory`

**Found by** an independent test of clients and caches, by a model.

**How it showed.** 400 clients sent reads and stopped reading. A host of 128 MiB grew to about 1 GiB.

**Cause.** Only borrowed memory stayed charged until its reply had left. So the connections never seemed short, and each new one got its full 2 MiB.

**Fix.** Every charge lasts while the connection's backlog is over its limit.

**Test.** `ScarcityTest.RepliesThatNobodyTakesCountAsMemory`.
