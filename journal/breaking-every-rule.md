# Every rule was broken once

All 307 entries of `tests/rules/break-rules` were run at f31eab66. It took an hour on five cores of a busy machine. Their tests caught 287. Six did not compile, and 14 went unnoticed.

| Breaks | Why | Now |
|---|---|---|
| `drive-domain`, `drive-stuck-thread` | The script's filter missed a suite that has no prefix, so no test ran | Caught |
| `epoch-committed-first`, `epoch-end-last` | Their tests cut the host from the manager, and by then it seems to have changed no epoch. New ones stop etcd, and wait until the change has begun | Caught |
| `old-level` | The test tried only the oldest level | Caught |
| `reference-arrival-checksum` | A second check stands behind the first. The break now removes both | Caught |
| `late-detach` | It used names that had changed | Caught |
| `etcd-commits-confirmed` | It lacked brackets | Caught |
| `health-hurry`, `packed-not-in-hosts-memory`, `cache-checked`, `refusal-repeated` | Each left something unused, which is an error. The script now builds without warnings | Caught |

The other eight now name another test, which passes with nothing broken and fails with that break alone. Seven of these tests are new, and the old ones are unchanged. No rule proved needless.
These eight and the five in the last two rows above were applied by hand. The reasons come from reading the code, except that of `takeover-source-lost`, which a probe showed.

| Break | Why it went unnoticed | What catches it |
|---|---|---|
| `attach-yield-race` | The save is checked again as its VM opens the disk | A tool writes during the commit that makes another client the writer. Broken, both writes succeed |
| `discard-cleaner` | The test read only the older snapshot's data, and did not wait for the cut's destage | A later snapshot waits behind the cut. Broken, it is not destaged |
| `epoch-old-replies` | The logs also got the write in the new epoch | The host cannot send it again, and the old replies come after the old epoch's end |
| `takeover-source-lost` | The source died before the fetch | It dies during the fetch. Broken, the disk has to be claimed a second time |
| `loss-stands` | The logs still showed the loss, so its record was not needed | `RecordedLoss.OutlastsTheRecordThatShowedIt`, which existed |
| `stale-history` | The certain read in `spoil` comes first, and waits until reads are fresh | Every other read is stale |
| `refusal-after-claim` | The forced attach had also ended an attachment, which leaves the outcome open too | A second attach, which has none to end |
| `snapshot-group-paused-together` | Two writes must fall between one disk's resume and the next one's pause, which 400 seeds did not show | One host hears its orders late, at each moment of the command in turn |

**What failed.** For `epoch-old-replies`, delaying both logs' writes until after the new epoch's commit. For `stale-history`, reads that stay stale for 20 s. For `loss-stands`, the test that puts back every lost log. Each passed with the rule broken, and was not kept.
For `attach-yield-race`, a VM that opens a printed name shows nothing: its idle attachment makes the tool's first write wait for a commit anyway.

## 20,000 seeds

Seeds 9100000 to 9119999 were run at the same commit, and five failed. None lost data or read a wrong byte.
Three were [a node's slow start](bugs/a-start-waits-again-for-the-same-bad-sector.md). In 9115446 the judge expected a host to hear a goodbye that was sent after it had lost power.
In 9112164 it did not know that a save is refused after a rollback if the run that resumed it was never stamped anew.

## The second time: 435 of 447

All 447 entries were run at f08de29c. `attach-pinned` did not compile, and its rule goes with opening by name. Eleven went unnoticed.
Each of those now fails the test that its entry names, which passes with nothing broken. They were applied by hand, all in one build
behind a switch. No rule proved needless, and the product broke none.

In six the test had stopped reaching the rule:

| Break | Why it went unnoticed | What catches it |
|---|---|---|
| `handover-needs-witnesses` | Broken, the attach ended before the task that held the assertion had run | The test requires that it ran |
| `credential-release` | The test released with the greatest term. That is past a leap, so the log spared the records anyway | It also releases with a near term |
| `history-domains` | The test's power cut completed the slow holders' writes | Copies are counted before the cut too |
| `ledger-gap` | A listing of up to 500 disks now reads each record from the store | 600 disks |
| `cache-own-strays` | The clones booted in turn, and strays are noted only while two are open | A new test holds them open |
| `tenant-round` | No commit of the race outlived its round | A manager is paused with room in hand. Broken, the quota is exceeded |

In five a later mechanism covers the staged case, but not every case:

| Break | What covered it | Where only the rule does |
|---|---|---|
| `ack-retry-refused` | Hosts number writes only within promised room | A host that has had its part of the log is refused. That test existed |
| `space-wedged` | The same promises leave the reserve for front records free | Records that came with no promise have taken the reserve |
| `leap-voids-revisions` | A recovery begins beyond every earlier revision | A leap of release 0.8.4 does not |
| `unasked-releases-nothing` | While deletion is stopped, a log spares sound records from before the leap | It would still forget that a record is lost |
| `history-unheard-holders` | A manager waits for unheard nodes. The test's only read also failed on a stale connection, so it had shown nothing | After `start-without` |

The causes of `handover-needs-witnesses` and the stale connection were seen in runs. The others were read from the code, and fit the new results.

**What failed.** Seven mixes of 9 to 300 disks and writes of 4 KiB to 1 MiB, each host reaching one log, never wedged the logs.
All were written within 0.6 s of the network's return.
