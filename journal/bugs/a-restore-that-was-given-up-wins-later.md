# A restore that was given up won later

**Found by.** Reading, while [a second restore](a-member-that-missed-a-second-restore-wins.md) was being mended.

**How it showed.** One member was restored and left stopped, and the others went on. When those lost their data, they took that backup unasked, and disks opened from it.

**Cause.** A restored member offered its backup for ever.

**Fix.** A restore lapses, and its member then counts as empty, on any of four signs:

- The others have a quorum while it is made. The command says so.
- In the roll call, a member of another cluster, or of none, has come to vote since. The `.founded` file keeps that time, outside the member's data. Ages are compared, so clocks need not agree. Nobody is given the backup until all have answered.
- Most members have no such file, and got their keys since. They were reinstalled, and may have run on before that.
- It is first started over a day later. That is for machines that were given an old `/etc`.

At first the file's own date was that time. An independent test, by a model, copied a saved `/etc/millpond` back after a restore, which then lapsed. The time is now in the file.

The third sign was left out at first, since a restore that was meant can look the same. But to refuse that one costs a command, and to accept the other costs data.

**Cost.** An operator who restores first and then reinstalls most members must restore again, as the member's log says.

**Not chosen.** Having nodes note when they last saw a commit. That compares dates across machines, seconds apart.

**Test.** `test_a_restore_that_was_never_started_lapses`, with a case for each sign.
