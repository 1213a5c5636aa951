# A manager that fell behind took a live host's disks

**Found by.** A model, in a benchmark on an overloaded machine. A simulated manager that was evenly slow moved no disk, and neither did one with random delays.

**How it showed.** Staged by holding back the reports of one host and its three logs, while three other nodes' came on time. After 5 s the host's disks moved.

**Cause.** With none of its logs reporting, the host counted as one that no node had heard since a power cut. The other nodes supplied the half minute of witnessing that this verdict needs.

**Fix.** There is no verdict while logs in `copies` domains, which were hearing the host, have stopped reporting and have not restarted. If they run they may be serving it, and if not a takeover would wait for them.

**A fault of the fix.** It counted logs that had died minutes before. An independent test, by a model, then saw a failover after a power cut take 628 s. Only those count that heard the host within 5 s of the last.

**Not chosen.** A thread for heartbeats. It would be as late on a machine that is short of cores, or behind a full link.

**Cost.** If the host has really died and the only manager is cut from all its logs, its disks wait up to ten minutes, or for `--force`.

**Test.** `Verdicts.AManagerThatIsFarBehindWithAHostAndItsLogsLeavesItsDisks` and `LogsThatDiedEarlierDoNotKeepADeadHostsDisks`.
