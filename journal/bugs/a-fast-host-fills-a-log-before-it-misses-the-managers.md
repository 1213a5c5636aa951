# A host that lost the managers filled a log before it noticed

**Found by.** Recorded during development, and staged in the simulated world.

**How it showed.** A busy host was cut from the managers. Another host's writes then had no answer.

**Cause.** A host [yields](a-host-without-a-manager-halts-the-others.md) only after 5 s of silence, and grants follow what the log released before the cut.
A log that one host can fill in that time was full of records that nobody could release.

**Fix.** A host says among its appends each time that a manager has answered it. The log counts each connection's bytes since then, or since its last release.
While another host hears a manager, it refuses appends once that count is over both its free room and a sixteenth of its size. A sound host's count starts again
four times a second, so no refusal of it lasts.

**Rejected,** on paper. A fixed cap for each host: it would hold back a sound host that is the only busy one. Yielding sooner: a small log fills between two renewals.

**Cost.** Up to four small messages a second on each busy connection. When all managers stop, a host that takes half of a log within 5 s pauses for the rest of those.

**What remains.** A host of an earlier release is not held so.

**The same with no pool.** A host that heard a manager and reached no pool could still fill a log. It now tells each log when it numbers writes while segments are tried and none is stored, and the log counts all since its last release. Counting only from the first such try failed on 7 seeds of 20.
By the same rule, the log then [promises it no room](full-logs-leave-writes-unanswered.md). Refusing its appends would leave numbered writes unanswered in a full pool. So when all pools stall, a lone busy host pauses before the log is full.

**What it bred.** Trims were refused too, and waited on the host that had filled the logs of a full pool. An independent test, by a model, found that. They are now exempt.

**Tests.** `QuicklyFilledLogs.AFastHostThatLosesTheManagersStopsNoOthersWrites` and the two after it.
