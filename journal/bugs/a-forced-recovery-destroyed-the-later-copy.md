# A forced recovery destroyed the later copy

**Found by.** An independent test of the metadata, by a model, on real processes. **It lost data that could have been had.**

**How it showed.** A recovery was forced from an old copy. The two nodes with every change returned before `resume-deletion`, and were filled with the old state within 10 s. Nothing said so.

**Cause.** A holder was filled whenever its copy was of an earlier leap. The store did not record which state it had come from.

**Fix.** The cluster's record lists the spans of history that forced recoveries went without. A copy in one is neither filled nor dropped, and `status` names it. `metadata recover --force` takes it, even over a running etcd.
`resume-deletion` clears the list. A span ends at the first leap that a recovery has seen and given up, or else a second `--force` would go back again.

| Option | |
|---|---|
| Take the later copy unasked, or with no `--force` | It would undo acknowledged changes since the forced recovery |
| Keep both copies on the node | A new format, and twice the room |

**What it costs.** A node that keeps a later copy holds no other. On three machines no disk then opens until the operator has chosen.

**What failed.** At first `resume-deletion` could not end that: logs fenced only by records that the copy had, and there was none. They now read those records without waiting for it.

**Tests.** The three `ChangedHolders.ALaterCopy…`.
