# The room for a rebuild was kept back on file systems that did not have it

**Found by** the developers (known issue 89).

**How it showed.** Three pools of 64 MiB lay on file systems with 32 MiB each. Guests filled them, a node was lost, and its copies were never rebuilt.

**Cause.** The limit was reckoned from the pools' sizes, [so that one short file system would stop no guest](guests-take-the-room-that-a-rebuild-needs.md).
It had been left open in the belief that a node learns of a shortage only once it has come. That was wrong: a pool's capacity has always followed its file system's free space.

**Fix.** The limit is reckoned from the capacities. Only the one machine that lacks most counts by its sizes.

**What is left.** If only one machine is short, guests may store more than a rebuild onto it could place. The other choice is to refuse writes that the other machines can hold. `status` warns once a rebuild would not fit.
Pools on one file system each count all of its free space, so guests can fill it. And no limit helps if file systems run short after guests have the room.
Known issue 89 had been removed, and an independent test, by a model, put it back for these cases.

**Cost.** Where several file systems are short, guests get less, as they would with pools of that size. The limit changes with their free space, by a commit each time.
Measured on three real nodes with pools of 4 GiB on ext4:

| File systems | 0.9.0 refuses at | Now | Changes of the limit |
|---|---|---|---|
| 300 MiB each | 294 MiB | 192 MiB | 4 |
| One of 900 MiB | 331 MiB | 328 MiB | 28, all down. None in 8 s at rest |

Just after that disk's removal from the shared one, while the pools' files still had its space, the capacity was 508 MiB where 0.9.0 showed 815.

**Tests.** `KeptRoomOfThree` has three short file systems, two, one, and three that regain their room.
The first failed at first with the fix too: it shortened the file systems and filled them within the second between two measurements. It now lets 3 s pass, and still fails without the fix.
`ASnapshotIsFreedAfterGuestsHaveFilledTheFileSystems` needs guests to fill them to their end, so it now runs with no room kept back, which is what it had in effect.
The independent test ran it with the default too. Nothing hangs: guests are refused after overwriting 7.25 MiB of the snapshot, and its removal frees both copies of that, which is under the 20 MiB that it demands.
Two tests named `ASnapshotIsFreedAt…` now cover the default, at the limit and at the file systems' end.
