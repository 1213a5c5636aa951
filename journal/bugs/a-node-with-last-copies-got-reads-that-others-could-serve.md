# A node with last copies got reads that others could serve

**Found by** [the whole storm](../the-whole-storm.md), on 151 machines. After a rack's loss, desktops that had kept their hosts waited up to 17 s for a read, and some machines were behind for a minute.
Nearly all of it was one node, which had lost 2.5 of its 6 cores to the hypervisor. It sent 112 to 119 MB/s, where the mean was 75 and its last copies came to about 45 by arithmetic.

**Cause.** A third of what a node holds then has no other copy, and every desktop reads some of that. Once the node is behind, all 16 requests of each desktop end up in its queue, so the whole site goes at its pace. Three things kept it behind:

- Hosts did not know how long its queue was. Their average counts an answer as four times the usual at most, and a read that a hedge has won counts as nothing. A partner that had been late three times was asked last, and so gave it all its reads.
- Every late read of a partner was hedged to it.
- A batch of reads ended when either of its two calls did. The call to the dead copy fails first, so the other was dropped, and each read was sent again behind it.

**Fix.** A host remembers what each node's latest small read waited, answered or not, for twice that time. If that was late, a copy that has been twice as quick goes first, whatever is held against it. A read is hedged to a node only once it has waited as long.
A batch waits on for its last copy.

**Numbers.** Twelve simulated nodes lose a rack, and one's link is then narrowed. Each cell is the p99 of 15 s, in ms; before the loss it is 35. † The managers call the node slow.

| Its link, over what its last copies need | 0.9† | 1.15 | 1.15† | 1.3 | 1.3† | 1.6 | 10 |
|---|---|---|---|---|---|---|---|
| Before | 2,123 | 4,233 | 160 | 2,816 | 65 | 84 | 36 |
| Only the order of copies | 2,795 | 208 | 248 | 109 | 69 | 46 | 36 |
| Only hedges | 1,650 | 2,716 | 108 | 517 | 46 | 81 | 36 |
| Only batches | 1,206 | 1,447 | 77 | 605 | 42 | 50 | 36 |
| Order and hedges | 2,265 | 612 | 379 | 104 | 45 | 50 | 37 |
| Order and batches | 1,511 | 122 | 69 | 84 | 42 | 43 | 35 |
| Hedges and batches | 953 | 1,301 | 54 | 282 | 42 | 60 | 36 |
| **All three** | 1,250 | 82 | 63 | 68 | 42 | 49 | 37 |

A node that cannot send even its last copies still holds everybody up. Only a third copy cures that, and images get theirs when guests are quiet, or after 15 minutes.

**Wrong guesses.** A third of the nodes sent two to three times what the rest did, so I blamed placement: first pairs of logs that are always the same, and then images that lie on one group. But images had gone straight to the pool, all over it, and the split began before the loss.
Those nodes also took half the writes of the others. My reading is that hosts send reads and writes each to the quicker node, so nodes come to specialise. The tail was near the probe's meanwhile, so I left that.

**Test.** `LastCopies.AWeakNodeIsSparedTheReadsThatAnotherCanServe`.
