# Nodes that started before their logs were mounted erased pool data

**Found by.** An independent test of set-up, by a model.

**How it showed.** After a power cut the nodes ran for 5 s without their logs. With every log back, byte for byte, a third of the
data gave EIO.

**Cause.** A pool erased the tables of scattered segments whose pins the log lacked, without asking whether anyone had a copy.

**Fix.** Such a segment stays in the catalog with a flaw: see [flaws](../flaws.md). The next start finds its pins again.

**Cost.** Its room stays in use until it is mended or deleted. Writes that hosts make while the real logs are hidden go to the new
files, and the mount hides those in turn. See [that bug](a-mount-hides-writes-to-stand-in-logs.md).

**Test.** `tests/unit/host/scattered_test.cc`: `LogsThatAreMountedLateBringTheirDataBack`. The simulator now mounts every log, or
every pool, late.
