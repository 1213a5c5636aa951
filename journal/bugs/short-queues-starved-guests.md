# `short_queues` starved guests

**Found by.** The run at full size, where its p99 was 16 s. It had been off by default since, as known issue 55.

**Cause.** A host took any delay in the network for a queue of its own, and held its disks back to drain it. One host cannot know whose queue it is.

**Fix.** It is deleted, with the timing of renewals and the presumed proof that only it used. 59fee70d has the code. A file that sets it still opens, with a warning, so that no host fails to restart in an upgrade.

**Cost.** On a full private link a light disk waits 110 ms, where the setting gave 14 to 18. That is known issue 26, as it was by default.

**Its tests went with it.** One of them, `LightDisksWithShortQueues.PassTheQueueInTheNetwork`, had just begun to fail on its third seed, after changes to the metadata that do not touch the queue. That was not traced.
Its drill already missed on two seeds of twelve.
