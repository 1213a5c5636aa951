# The room for a rebuild was kept back on file systems that did not have it

**Found by** the developers (known issue 89).

**How it showed.** Three pools of 64 MiB lay on file systems with 32 MiB each. Guests filled them, a node was lost, and its copies were never rebuilt.

**Cause.** The limit was reckoned from the pools' sizes, [so that one short file system would stop no guest](guests-take-the-room-that-a-rebuild-needs.md).
It had been left open in the belief that a node learns of a shortage only once it has come. That was wrong: a pool's capacity has always followed its file system's free space.

**Fix.** The limit is reckoned from the capacities. Only the one machine that lacks most counts by its sizes.

**What is left.** If only one machine is short, guests may store more than a rebuild onto it could place. The other choice is to refuse writes that the other machines can hold. `status` warns once a rebuild would not fit.
Pools on one file system each count all of its free space.

**Cost.** Where several file systems are short, guests get less, as they would with pools of that size. The limit changes with their free space, by a commit each time.

**Tests.** `KeptRoomOfThree` has three short file systems, two, one, and three that regain their room.
The first failed at first with the fix too: it shortened the file systems and filled them within the second between two measurements. It now lets 3 s pass, and still fails without the fix.
`ASnapshotIsFreedAfterGuestsHaveFilledTheFileSystems` needs guests to fill them to their end, so it now runs with no room kept back, which is what it had in effect.
