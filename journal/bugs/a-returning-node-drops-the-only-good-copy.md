# A node that had been taken for gone came back, and dropped the only good copy

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After a power cut one node had lost its log. Its partner started on an empty mount point, and so as a new node of the same name. A minute
later the partner's drive was back, whole, and up to 16 MiB gave EIO for good.

**Cause.** With the partner gone for good, the rebuild accepted the holes. The partner then found that it had left the group, and deleted it unasked.

**Fix.** Before a node drops a group, each member that is up mends its own bad segments from it (`hand_over`). With no member up, or a block that cannot
be read just now, it keeps the group. Seals tie a block to its segment and slot, so a copy is good whoever holds it. Nodes also no longer start
[without their mounts](a-mount-hides-writes-to-stand-in-logs.md).

**Cost.** One call to each member for each group that is dropped. A member of 0.4.0 or earlier takes nothing.

**Test.** `Scattered.ANodeThatWasTakenForGoneFillsTheHolesOfItsGroups`.

**Rejected.** Keeping the group while a member has flaws: a block that is lost everywhere would keep it for ever, and nothing would read the kept copy.
An ordinary catch-up from the leaver would bring back all that has been deleted since.
