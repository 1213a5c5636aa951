# After a rack's loss, data stayed on one copy though it would have fitted

**Found by.** A model's reading of the project's own notes.

**How it showed.** What did not fit with a fifth of the pool to spare was never rebuilt, even if guests wrote nothing.

**Cause.** The same room cannot go both to those copies and to guests, and [guests were promised it](../lost-racks.md). A rebuild could not be taken back.

**Fix.** Beyond that line a group gains a member, and keeps the absent one. So it takes no new data, and dropping the new member brings back exactly the state before. Managers drop all such
members when guests have a fortieth of the pool left, and no write is refused while any remains. Health stays `degraded`, since an operator must not count on them.

**Cost.** As guests fill the pool, the copies that still fit are made again several times. Programs before 0.8.3 do not know of them: while such a manager leads the repair, none is given up.

**Still open.** What would leave guests under a twentieth is not rebuilt: `KnownRepairFaults.ALostRackIsRebuiltUnaidedIfTheOthersCanHoldIt`, where they would have nothing. With the fix, 23 MiB still lacked a copy there.
Managers see guests' need only as room that shrinks, and in a full pool nothing does. Groups for images get no provisional copies.

**After a restore.** An independent test, by a model, found two faults in this fix. Copies were made while deletion was stopped, so their room never came back: a cluster whose metadata has ever gone back now makes none.
And a restore brings back members that were given up. They fill the pools, and `check` fails, until `resume-deletion`. That one is open.

**Rejected.** Lifting the limit after a day gives guests ENOSPC for a rack that may come back.

**Tests.** `ATightFit.*`.
