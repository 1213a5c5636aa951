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
