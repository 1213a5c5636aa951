# The last seeds and breaks of 0.9.0

The aim was 20,000 new seeds on the frozen commit, and every break. **Both fell short**, on a machine that was shared: 4,056 seeds ran there and 10,000 on 7f1fc1aa, which has the fixes, so 14,056 in all. Of 549 breaks, 544 were judged.
The first seeds found two losses. The last 10,000 found no loss, wrong read, second writer or crash, but eight of them failed with waits and refusals, and none of those is fixed. A seed costs about 0.9 s of a core.

## Seeds

| Commit | Seeds | Run | Failed |
|---|---|---|---|
| af828449, with a first form of the additions below | From 12100000 | 1,049 | 0 |
| The same | Those with full pools, from 12200000 | 174 | 1, for its time |
| **0594c287, the frozen commit** | From 13000000 | **4,056** | **8** |
| b480ea28, without two others' small fixes | From 14000000 | 192 | 0 |
| b480ea28 | 1 to 400, as in CI | 400 | 1 |
| 504d3783 | The same | 400 | 0 |
| **7f1fc1aa** | From 15000000 | **10,000** | **8** |

The longer runs were stopped, and their counts read from their memory. The last ran in batches, which all ended, and no seed of it ran out of time.

| Seed | What it showed | Now |
|---|---|---|
| 13003348 | **A loss.** [A commit was called copied because another had its revision](bugs/a-commit-was-called-copied-for-anothers-revision.md) | Fixed in b480ea28 |
| 358 | **A loss.** [A recovery ended without its records](bugs/a-recovery-ended-without-its-records.md) | Fixed in 504d3783 |
| 13001278 | [Metadata from the very first copy was never served](bugs/a-recovery-from-the-first-copy-was-never-served.md) | Fixed in bc482a7e |
| 13002731 | A crash: [a connection outlived its host](bugs/a-connection-outlived-its-host.md) | Fixed in fd7e441a |
| 13000113 | [A host called its own disk busy](bugs/a-host-called-its-own-disk-busy-after-a-recovery.md) | Fixed in 7db4baf1 |
| A trial plan's | [An opening took another's refusal of a key](bugs/an-opening-took-a-refusal-meant-for-another.md) | Fixed in 4aecf428 |
| 13001693 | The judge took an empty etcd for proof that a goodbye was recorded | Mended in 8bb6ffcd, and checked by a model. The seed has had another course since, so that is from its log alone |
| 13003568 | A node was removed, still ran, and registered again after a recovery, not draining | **Open**: known issue 58 |
| 13002452 | As etcd returned after 50 s, a VM's start was refused as "given up". It seems that a release which had timed out came late | **Open**, and not traced: known issue 59 |
| 15000130, at 7f1fc1aa | A hang: after a power cut in a new cluster's first second, the managers waited for ever. See below | **Open**: known issue 60 |
| 15006049, at 7f1fc1aa | The same at the level of 0.8.4, with one drive that had no note and one that was lost | The same |
| 15006205, at 7f1fc1aa | Two of four nodes' file systems were full for 0.25 s. A destage then failed as "the pool is full" from 1.4 s, and its owner's note of that stood from 6.1 to 6.2 s. The run went on to its last phase, and only the judge of room objected | **Open**, and not traced: known issue 61. The fault may be the judge's |
| 15008326, at 7f1fc1aa | As 15000130 | Known issue 60 |
| 15008105, at 7f1fc1aa | Destages lacked room, just after a node with failing drives had restarted | **Open**, and not traced. Listed under 61, though its cause may differ |
| 15008476, at 7f1fc1aa | A hang: with 2 copies, one node's copy of the metadata had rotted, another node was wiped, and the manager restarted and waited for both | **Open**: known issue 62. The wait may be right, and the plan too harsh |
| 15008234, at 7f1fc1aa | A forced attach failed, since its host was refused the disk's key | **Open**, and not traced: known issue 63 |
| 15008871, at 7f1fc1aa | Promise 3: 2 s after etcd returned, a VM whose hook had just succeeded was told that it had no attachment. An earlier call of its hook had timed out | **Open**, and not traced. Listed under 59, which it resembles |
| 13003377, 12202280 | Each ran past its 300 s, on busy cores | Replayed, they pass in 35 s and 5 s of a core |

Both losses need etcd to be put back under running managers, at one exact moment.

**Known issue 60.** Power failed at 0.5 s, before the nodes' first copy of the metadata was recorded, so `unheard_nodes` went by the drives' notes. Two drives in two failure domains had written none yet, as a temporary log line showed.
They answer, but count as unheard, and they write a note only once a manager serves. A blank note cannot be told from a damaged one, so counting it as heard could let an old etcd serve.
It was left, with no test of its own. That `start-without` ends the wait is read from the code, and was not tried.

## What the simulator has learnt

**Full logs.** In one seed of 19, guests fill the logs without etcd, and a node stays down until its records overflow. The other faults begin then, and everything is deleted at the end.
Of 40 such seeds 14 overflowed. With `overflow-is-never-erased`, 3 of 10 failed. No seed loses a second log meanwhile, so only the unit tests need the overflow as a last copy.

**Room.** Every seed fails if an owner notes that its destage lacks room. The judge was easy, and making guests fill a pool was not:

| Plan | Rule broken | Seeds that failed |
|---|---|---|
| Pools of 8 MiB, and more large writes | The log's debt is not counted | 0 of 24 |
| The fewest nodes, and larger disks | The same | 0 of 24 |
| Slow pools too, to build up a debt | The same; no limit at all | 0 of 24; 1 of 12. Guests slowed down to match |
| **Fast pools, long-lived guests, 5 s more** | No debt and no margins; no limit at all | **2 of 12; 8 of 12** |

The last is kept, in one seed of 38. The debt alone is left to the unit tests.

## Breaks

All 549 were begun at af828449 with the new entries, each in an overlay of one build. Their tests caught 534 and missed 10. Each of those ten rules now has a break that was seen to be caught.

| Break | Why it went unnoticed | What catches it |
|---|---|---|
| `attach-import` | The test's forced detach had ended the attachment already | An idle attachment |
| `attach-yield-race` | An idle attachment made the tool wait for a commit anyway | The test ends it first |
| `attach-verdict-at-the-claim` | Later reads come from a manager's memory, so a slow etcd no longer stretches them | A slow network |
| `takeover-ends`, and the new `attach-opening-ends-epochs` | The owner ends an open epoch by itself a moment later | A look at that very commit |
| `copy-takes-no-former-watch` | A second check stands behind the first | The break removes both |
| `space-thorough-cleaning` | In a small pool the reserve is over 3%, so ordinary cleaning suffices | A test of the policy |
| `refusal-after-claim` | With force the manager leaves the outcome open too | An attach with no force |
| The new `room-when-numbered` | The test's writes waited for a limit, and not for their numbers | Slow logs |
| A new one, of the budget for hedged writes | Six drills pass without that budget, and two were compared figure by figure | **Nothing.** Two other breaks guard the rule of hedging |

Most reasons are read from the code, and fit the new results.

**Not judged.** `space-allocated` and `batch-after-failure` ran out of time at idle priority. `epoch-new-spare`, `lease-drift` and `attach-records-reach-every-manager` change headers, and were still building.
The 80 or so breaks whose files changed between af828449 and the frozen commit were not run again, but for those named here.

**The designs' rules.** Those of a lost rack and of the room ledger now each have a break. That a log counts as a holder only in its epoch's boot rests on `epoch-destage-skipped-in-boots`, and the joined commits' rights on `credential-take`. Erasure coding was not built.

**The script** gave each command a session of its own, which on a kernel with automatic groups escapes `nice`. It also passed `-w`, and so shared no object with an ordinary build. Both are mended, and a break may name a drill.
