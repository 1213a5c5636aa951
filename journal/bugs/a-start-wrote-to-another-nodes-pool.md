# A start wrote to another node's pool

**Found by** [a test of `node replace-drive`](../last-changes-tried.md), whose fix covered only a node that has a view before it opens the drive.

**How it showed.** A node that was started with another's drive made one write to that pool before its registration was refused.

**Fix.** Until it has a view, a pool serves only its copy of the metadata. So the name is compared again when the view comes, before the pool joins and before the log may release anything.
The name need not be kept on the drive, which would have been a new stored form.

**What is left.** The log is opened meanwhile, under the pool's own id, as by any start of that drive.

**Test.** `ForeignDrives.APoolOfAnotherNodeIsNotWrittenByAStartWithoutAView`.
