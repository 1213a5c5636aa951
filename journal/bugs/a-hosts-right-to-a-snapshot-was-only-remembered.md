# A host's right to a snapshot was only remembered

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** In three ways. A former host served the first snapshot taken after it lost a disk. A reader was refused for good once its disk had left, and a manager and its host had restarted. And `disk map` refused a snapshot that its host had been given.

**Cause.** A reader was let in if the manager remembered that its host had had the snapshot's layer. That layer may since have been filled elsewhere, and the memory ends with the manager. `disk map` looked only at the disk.

**Fix.** A reader needs the snapshot or its disk to be given, or its host to have had a layer that lies on the snapshot. Its opening adds the host to the snapshot's `given_to`, from level 8 on. `disk map` counts that list.

**Cost.** A read of the disk's record for a host's first reader. A host that has only warmed an image must be given the snapshot before a client there reads it by name. A host that never read a snapshot while it had the disk loses it at a manager's restart. Keys still cannot be taken back.

**Tests.** The last three of `test_given.py`.
