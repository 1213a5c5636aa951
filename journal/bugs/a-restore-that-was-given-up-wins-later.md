# A restore that was given up won later

**Found by.** Reading, while [a second restore](a-member-that-missed-a-second-restore-wins.md) was being mended.

**How it showed.** One member was restored and left stopped, and the others went on. When those lost their data, they took that backup unasked, and disks opened from it.

**Cause.** A restored member offered its backup for ever.

**Fix.** A restore lapses, and its member then counts as empty, on any of three signs:

- The others have a quorum while it is made. The command says so.
- In the roll call, a member of another cluster, or of none, has come to vote since. The `.founded` file keeps that time, outside the member's data. Ages are compared, so clocks need not agree. Nobody is given the backup until all have answered.
- It is first started over a day later. That is for machines that were reinstalled, and so have no such file.

At first the file's own date was that time. An independent test, by a model, copied a saved `/etc/millpond` back after a restore, which then lapsed. The time is now in the file.

**What is left.** The others were started without it, and were then all reinstalled, within the day. Nothing then tells that history from a restore that was meant.

**Test.** `test_a_restore_that_was_never_started_lapses`, with a case for each sign.
