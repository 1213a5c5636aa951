# A log that was not read stopped a host's guests

**Found by.** A review of the world around Millpond, by a model.

**How it showed.** Standard error was a socket that nobody read, as when journald stalls. A node restarted, the host logged that, and its guests waited until the reader went on.

**Cause.** Roles wrote each line from the thread that had it, which also serves disks.

**Fix.** A line is written at once if `poll` shows room. Otherwise it waits, among 1 MiB at most, for a thread that exists only meanwhile. Later lines are counted and dropped.

**Not chosen.** A thread for every line, as in spdlog's own queue: a crash would lose the lines that explain it. Dropping whatever does not fit at once: a failover logs a line for each disk, faster than a sound reader takes them.

**What is left.** `poll` calls a plain file ready, so a log in a file on a hung drive still blocks.

**Test.** `LogSinkTest.AReaderThatStallsStopsNobodyAndIsToldWhatItMissed`.
