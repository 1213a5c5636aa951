# A test of silent peers waited for ever

**Found by** a run of all the tests on a busy machine, in which the sanitized `os_test` hung for 17 minutes.

**Cause,** by reading; it did not show again. `Silence.IsNotThatOfAPeerWhichWasAwayAndIsNowFull` waited, with no limit, for the kernel's count of resendings to change.
If the peer's answer, with a closed window, comes before the next resending, the kernel stops counting.

**Fix.** The test also goes on once the last data has been answered, and waits for a minute at most. What it asserts is unchanged.
