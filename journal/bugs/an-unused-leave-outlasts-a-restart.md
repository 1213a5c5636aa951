# An unused `disk migrate` outlasted a restart of the disk's host

**Found by** the project's own list of known limits.

**How it showed.** More than two minutes after the command, a second start on the named host could take a running VM's disk.

**Cause.** Each owner timed the leave from when it first saw it, so that [clocks need not agree](a-migration-needs-clocks-that-agree.md).

**Fix.** Only the destination admits a visitor, so only its clock matters. The command asks it for the time, and stores the end by that. The
owner's timing stays, to clear the record, and for destinations of older releases.

**Cost.** One question, of at most 1 s. If the destination does not answer, the manager's clock stands in for its own.

**Test.** Migrating.AnUnusedLeaveLapsesInTimeThoughTheOwnerRestarts and ALeaveOutlastsARestartOfTheOwnerWithinItsTime, with clocks an hour apart.

**Rejected.** Ending a leave with its owner's term: a restart would fail a migration that began in time.
