# Logged writes stayed on one copy while their disk could not destage

**Found by.** A model's reading of the project's own notes.

**How it showed.** With the master key missing, two nodes were wiped minutes apart, and a write was lost. A full pool, or metadata that was away, did the same.

**Cause.** Destage was the logs' only repair.

**Fix.** The owner asks the logs what they hold, and appends each record that lacks a copy to another member of the open epoch. That is no more than a late hedge, so no message or format changes.
Such a copy's mark is its own number. That keeps it from vouching, after a restore, that its log has all later records. Members that have left are then marked needless, so `status` follows.

A disk with no key is taken over again whenever it loses a log, as far as a new epoch and the copies. Otherwise its open epoch would run out of witnesses too.

**Cost.** A timer of 25 s for each open disk. An opening that lacks its key may take 4 s longer to fail, and adds an epoch, up to 64.

**Limits.** The copies take ordinary room in a log, so they wait while the logs are full too. Without the metadata only the epoch's spare can take them. A record that rots in a log which keeps running starts no copy.

Rot and full logs were [mended later](../stuck-logs.md).

**Rejected.** Appending the tail as a takeover does: that goes to the logs' reserve, which tails would fill. An epoch of its own for the copies: it needs the metadata, and its id would
supersede an epoch that is being drafted.

**Tests.** `LogsLostInTurn.LoseNoWriteThoughTheMasterKeyIsMissing`, which was expected to fail before, and `StuckTail.*`.
