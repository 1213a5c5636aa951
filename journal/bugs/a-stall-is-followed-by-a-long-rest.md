# A short stall of etcd was followed by a long rest

**Found by** a stress test on real processes, by a model.

**How it showed.** After 2.5 s without a quorum, `snapshot rm` took 14 s. After 4 s, health said for 70 s that a disk "had" lost data, though a pool had only been replaced. `check` did not end that.

**Cause.** Background work rested for a multiple of its last turn, 9 and 20 here, and a turn includes its waits. A search found a dozen more such places, up to 100 times for a discard.

| Option | |
|---|---|
| Measure CPU time | The cost that these rests bound is mostly etcd's, or a drive's |
| No rest after a failed turn | A turn that is slow and succeeds does the same harm |
| The lesser of the last two turns | One outage can cover two, and it shortens the rests of work whose time merely varies |
| A cap on each rest | Some had one. It must suit the largest site, so it is minutes |
| **An estimate that at most doubles with each turn, plus 100 ms** | Chosen, as `UsualTime`. The cleaner had two copies of it already |

**Cost.** Work that really takes 30 s rests too little for its first eight turns.

A layer whose cleaning fails still rests for up to a minute, in proportion to how long it held up the others. That is the purpose there.

**The doubt.** A reading of the maps that health waits for takes no rest, a whole and clean `check` ends the doubt, and the words no longer claim a loss.
A resumed `check` does not end it, and no longer makes a manager forget the victims in the maps that it passed over.

**Tests.** `Stalls.*`.
