# A drive that had failed for a moment took no data until a reload

**Found by.** A model's reading of the project's own notes.

**How it showed.** After a failed sync, or 3 s of failed writes, health stayed `degraded` though the drive worked.

**Cause.** What a failed sync has dropped is unknown, so only a start can make the drive count again. Nothing started it.

**Fix.** The node starts it again once both its files take a trial write and can be read to their ends. The pause before that doubles from
30 s to an hour. A start that then fails does not end the process.

**Cost.** A drive with a lasting bad patch fails again after each start, at most once an hour in the end.

**Tests.** `RecoveringDrives.*`.

**Tried or rejected.** Starting it without a trial. A drive that can only be read would not open again, and its copies may be the last.

**That fix bred a bug,** which an independent test of it found, by a model. With no manager, two drives whose pools had failed restarted, took
their sound logs along, and could not join again, so open disks hung. A drive now restarts only just after it has read the metadata. The
test is `NoneIsStoppedWhileItCouldNotJoinAgain`.
