# A later copy was spared for ever

**Found by.** An independent test of the recovery, by a model, on real processes.

**How it showed.** During an upgrade, a new manager forced a recovery, and one of 0.9.0 was given `resume-deletion`. When a node with a later copy returned, health stayed `degraded`, and another `resume-deletion` did nothing.
With one more of the three nodes down, no change was confirmed.

**Cause.** Release 0.9.0 keeps the fields that it does not know, so `passed_over` outlasted `deletion_stopped`.

**Fix.** `spares_copies` asks for both, wherever the list is read. A forced recovery begins a stale list anew. It costs nothing.
To have `resume-deletion` clear the list again would have left the drops of old copies stopped until somebody thought of that.

**Test.** `ALaterCopyIsGivenUpThoughAnOlderManagerHasResumedDeletion`.
