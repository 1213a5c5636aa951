# A manager's restart began the ten minutes of `node replace-log` anew

**Found by.** An independent test of the package under systemd, by a model.

**How it showed.** The leave was still there after 10 min 25 s. A manager that restarts every few minutes would have kept it for good.

**Cause.** Its end was only in a manager's memory.

**Fix.** The manager that first sees the node run on stores the end, by its own clock. Any manager also counts ten minutes from its own first sight.
So a clock that is behind prolongs nothing beyond that, and one that is ahead ends the leave early, which only makes the operator give it again.

**Weighed.** If the command stored the end, two managers whose clocks differ by ten minutes would end every leave at once.

**Test.** `BothCopies.AnOperatorsWordLapsesThoughTheManagerKeepsRestarting`, which failed on three seeds before.
