# A clone's backup was refused with wrong advice, and a restored snapshot lost its date

**Found by.** A trial as an operator, by a model.

**How it showed.** `import-diff` under a new name said to import earlier backups, though its base was in the cluster and there were
none. A snapshot that it made was dated by the import.

**Cause.** The base was sought only on the disk and its parent. The file had no date.

**Fix.** The base is also sought, by identity, on the disk that the backup names. For a new name the staged clone itself takes the
name, as in a full backup, so it is still one commit and needs nothing new of the manager. The advice for the other cases says what
is missing. The date is in the header's last four bytes.

**Rejected.** A version 2 of the format. A standby site on 0.6.0 would refuse every backup from an upgraded one. The base's name
has at most 201 of its 208 bytes and is read up to its first zero, so the date fits behind it, and each release reads the other's
files. Finding the base on any disk would take a scan of all snapshots for each import; the message names `clone` for that case.

**Test.** `test_a_clone_is_restored_by_one_command_with_its_date`, `BackupFormat.KeepsTheDateBehindTheLongestBase`.
