# After a rack's loss, data stays on one copy though it would fit

Ended by [keeping a whole domain back](../room-for-a-whole-domain.md). One earlier cure was built, and undone. This is the bug as it stood.

**Found by.** A model's reading of the project's own notes.

**How it shows.** What does not fit with a fifth of the pool to spare is never rebuilt, even if guests write nothing. `status` says so, and `node remove` rebuilds it.

**Cause.** The same room cannot go both to those copies and to guests, and [guests were promised it](../lost-racks.md). A rebuild cannot be taken back.

**The cure that was undone** is commit a752cb56. Beyond that line a group gained a provisional member, and kept the absent one. So it took no new data, and dropping the new member was to bring back the state before.
Managers dropped them all when guests had a fortieth of the pool left. It passed its simulated tests, and nine runs of an independent test on real processes, by a model. But:

| Fault | Seen |
|---|---|
| While deletion is stopped after a restore, dropping a member frees nothing | Guests got ENOSPC after 10 and 17 MiB, against 57 |
| A restore brings back members that were dropped. They fill the pools, their groups stay unverified, and `check` fails | 3 of 3 |
| With no restore, guests got ENOSPC after the copies were dropped, once an unrelated change moved the test's timing | Simulated. The cause was not found. Two guesses: writes are refused before nodes have freed the room, or the ordinary rebuild had already left under a fifth |

It also left the last twentieth on one copy. So it traded a state that is reported, and has a remedy, for errors in guests and a restore that cannot be checked.

Without the cure, the second guess did not show. Over 30 fillings from 55 to 93 MiB, on one seed, guests could still write 21.4 MiB or more, where a fifth is 24.8.

**Rejected.** Lifting the limit after a day gives guests ENOSPC for a rack that may come back.

**Test.** `ThreeFullRacks.OneIsRebuiltUnaidedThoughThatTakesTheGuestsRoom`, which was expected to fail until then.
