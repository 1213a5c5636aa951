# A skipped log released its later writes unreported

**Found by** reading, when [`start-without`](../start-without.md) was built. It was left open.

**How it showed.** A node is only cut off, and is skipped beside a log that is an old copy. When the link returns, the owner's release can come before the log's own look at the metadata. The write is then gone, and `status` never says so.

**Cause.** Only that look compared the log with the disk's `skipped_logs`.

**Fix.** A release carries them too. A log that has later records ignores it, and hurries its look, which reports and then releases.

| Option | |
|---|---|
| Send the skipped log no release | The list stays in the record, so that log would never get one again |
| Let only the look release an earlier term's records | No new field, but every move of a disk would cost each log a read |

**A wrong guess.** The first test kept the node cut from the manager, so that it could not look. It passed without the fix.

**Cost.** Up to eight small entries in each release of such a disk. A host or a node of 0.9.0 behaves as before.

**Tests.** `ReclaimTest.ASkippedLogReportsItsLaterRecordsBeforeItHeedsARelease`, and `FatalPowerCut.SoDoesOneThatWasOnlyCutOff`, in which the release comes first in two seeds of three.
