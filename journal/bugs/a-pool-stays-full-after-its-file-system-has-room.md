# A pool stayed full for 5 s after its file system had room

**Found by** `Wedged.ARemovalKeepsWhatACloneNeeds`, on one seed of three, once other changes had moved its timing. Of 40 seeds, 6 failed.

**How it showed.** Room had been made, `status` called the nodes sound, and a clone still did not open: "the pool is full".

**Cause.** Each write that fails for want of room confines a pool for 5 s, in case its file system claims room that it will not give. A node that retried its own writes each second
kept that time running, also where it had measured the file system as full. An opening waits only 4 s for an obstacle to go. My first guess, a commit that lost to a rebalancing, was wrong: the destager's log showed only "full".

**Fix.** The time runs only if the measure does not show the fault. All 40 seeds pass.
