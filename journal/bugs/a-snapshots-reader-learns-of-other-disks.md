# A client learnt of disks that it was not given, and a bitmap could be against a namesake's snapshot

**Found by.** A review of the design, and an independent test of clients, both by a model. The manual had admitted the second case.

**How it showed.**

1. With a made-up id, the refusal told whether that disk and snapshot exist.
2. A snapshot's reader could ask for a dirty bitmap against any other snapshot.
3. After a rename, a printed name's bitmap was against the snapshot of whichever disk had taken the name, and called changed blocks clean.

**Cause.** Names were looked up, and answered for, before the id was compared. A base was looked up under the disk's name that the client gave, which the id does not vouch for.

**Fix.** Every id that fits nothing gets one refusal. A base must be of the same disk, by that disk's id, or an ancestor, or be given by its own printed name. Any other selects no bitmap, as one that does not exist.
`export-diff` sends the printed name, and the plain one for older hosts.

**Cost.** A backup program that compares unrelated disks must pass the base's printed name.

**Tests.** `tests/cluster/test_snapshot_names.py`.
