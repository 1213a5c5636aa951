# A straight write that came just before a goodbye was dropped

**Found by.** An independent test of NBD in 0.4.0, by a model.

**How it showed.** A client that was streaming sent one more write, then `DISC`, and closed its socket. The write was missing in
11 of 16 tries.

**Cause.** A connection that closes cancels its writes, counting on those that are admitted to have their numbers. A straight
write gets its number only once its segment is stored.

**Fix.** If it is cancelled during that wait, it goes through the log at once, before the connection is reported as gone. So the
next connection waits for it.

**Cost.** That write is stored twice, and its segment deleted. As in the log, a part that finds the disk's window full is dropped.

**Test.** `tests/unit/host/straight_test.cc`: `OneThatComesJustBeforeAGoodbyeIsKept`.
