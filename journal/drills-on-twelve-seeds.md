# Every drill on twelve seeds

`millpond_sim drill NAME --seed N`, for seeds 1 to 12. Each figure is the runs that missed a target, of those that were made. Time ran out before the last column was whole.

It is of the commit "Call no pool slow for a past burst, or for reporting first", before it was put on top of other work. So it lacks the later changes of 0.8.3.
Just before the second half of that fix, `crowd` and `slow-pool-of-three` missed on none of twelve.

| Drill | 0.8.2 | With the fixes |
|---|---|---|
| `crowd` | 0 of 12 | 0 of 1 |
| `cut-off` | 0 of 12 | 0 of 8 |
| `frozen` | 0 of 12 | 0 of 12 |
| `killed` | 0 of 12 | 0 of 8 |
| `lossy-link` | 3 of 12 | 0 of 12 |
| `narrow-link` | 0 of 12 | 0 of 7 |
| `narrow-link-named` | 0 of 12 | 0 of 7 |
| `narrow-nodes-0.8` | 0 of 12 | 0 of 8 |
| `narrow-nodes-1.5` | 4 of 12 | 0 of 12 |
| `narrow-nodes-3` | 6 of 12 | 0 of 12 |
| `narrow-nodes-killed` | 1 of 12 | 0 of 12 |
| `narrow-uplinks` | 0 of 12 | 0 of 8 |
| `no-power` | 0 of 12 | 0 of 8 |
| `overload-1.5` | 0 of 12 | 0 of 12 |
| `overload-3` | 0 of 12 | 0 of 12 |
| `overload-packed` | 1 of 12 | 0 of 12 |
| `overload-packed-hogs` | 2 of 2 | 0 of 12 |
| `shallow-links` | 0 of 12 | 0 of 8 |
| `slow-link-10` | 0 of 12 | 0 of 7 |
| `slow-link-100` | 0 of 12 | 0 of 7 |
| `slow-log-10` | 0 of 12 | 0 of 7 |
| `slow-log-100` | 0 of 12 | 0 of 7 |
| `slow-pool-10` | 3 of 12 | 0 of 12 |
| `slow-pool-100` | 0 of 12 | 0 of 7 |
| `slow-pool-of-three` | 0 of 12 | 0 of 7 |
| `takeover` | 0 of 12 | 0 of 8 |
| `tiny-logs` | 0 of 12 | 0 of 8 |
| `wrap` | 0 of 12 | 0 of 8 |
| `wrap-both` | 1 of 12 | 0 of 12 |
| `wrap-narrow-links` | 0 of 12 | 0 of 8 |
| `wrap-slow-drives` | 0 of 12 | 0 of 8 |

The causes were [light disks that counted as heavy](bugs/a-light-disk-that-waits-once-waits-on.md), [sound pools that were called slow](bugs/sound-pools-are-called-slow-in-a-rush.md),
[hosts' windows](bugs/hosts-share-a-full-link-unevenly.md), [a slow drive's cache](bugs/a-slow-drive-hides-behind-its-cache.md) and [a lossy log](bugs/a-lossy-log-stays-a-first-choice.md).

Two misses went without a fix of their own, and may come back on other seeds. In `narrow-nodes-killed`, two hosts left a log whose link had been called slow for 15 s, which made 57 changes against 56.
`wrap-both` ended in the middle of a wait for credits, with 97.9% against 98%. It now gives 98.6% or more.
