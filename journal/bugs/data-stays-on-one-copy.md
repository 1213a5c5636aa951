# Two ways in which data stays on one copy

**Found by.** A model's reading of the project's own notes. Both are open, and `status` names both. The cures below were worked through in the code, and not built.

**A disk that cannot be destaged.** Destage is the logs' only repair, so logged writes that lose a copy stay on one while the disk has no key, no room or no metadata:
`LogsLostInTurn.LoseNoWriteThoughTheMasterKeyIsMissing`.

| Cure | Why not |
|---|---|
| Destage without the key | Writes to parts of a block are joined in plain, and packed again |
| Append the whole tail again in a new epoch, as a takeover does with its last records | Those go to a reserve of a sixteenth of the log, and tails take more. Nothing would free it, so no other disk could be taken over. It needs a claim on ordinary room, and an owner that follows its epochs without being open |

Without the metadata there can be no new epoch at all.

**A lost rack.** What does not fit with a fifth of the pool to spare is not rebuilt: `KnownRepairFaults.ALostRackIsRebuiltUnaidedIfTheOthersCanHoldIt`.
The same room cannot go both to those copies and to guests, and [guests were promised it](../lost-racks.md). Lifting the limit after a day would give them ENOSPC for a rack that may come back.
