# A snapshot's printed name opened a namesake after a restore

**Found by.** A review of the design, by a model.

**How it showed.** A snapshot was taken after a backup of the metadata. After the restore, another was taken under the same name. The first one's printed name read the second one's bytes.

**Cause.** The name held the snapshot's layer, which was the disk's writable layer in the backup. Pins, libvirt's stamps and open readers went by the layer too.

**Fix.** A snapshot draws an id of its own, and all of those use `id_of`. Older programs know only the layer, so ids begin with level 5, and an earlier snapshot keeps its name.

**Not taken.** The snapshot's `identity` is random too, but `snapshot ls` shows it, backups carry it, and names that are in use would have changed.

**Test.** `OlderContents.GiveNoLaterSnapshotThePrintedNameOfALostOne`.
