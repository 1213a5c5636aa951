# One host that could not reach a manager halted other hosts' writes

**Found by.** An independent check of clients' histories, by a model.

**How it showed.** A busy guest ran on the host that was cut off. Within two minutes a quiet guest of a sound host waited 30 s for a write.

**Cause.** A log grants every disk the same share of what room is left. The cut host spent its share and released nothing, until the
log was full and the share was nil.

**Fix.** A host says in each renewal whether it has heard from a manager in the last 5 s. While a log is short of room and another of
its hosts does hear one, it grants the cut host next to nothing. If no host hears one, all go on until the log fills, as promised.

**Cost.** The cut host's busy disks stop when the log is about two thirds full, and its quiet ones once their savings are spent. A
renewal has one more field. Hosts and nodes of 0.3.0 behave as before.

**Test.** `HostWithoutManager.LeavesTheOthersTheirPartOfTheLogs`, and `MayFillThemIfNoHostReachesOne` for the other side.

**Set aside.** A host cannot decide this alone, since it cannot tell its own cut from an outage. A log that refused the appends of
disks which release nothing could refuse the very record that a release waits for.
