# Every rule was broken once

All 307 entries of `tests/rules/break-rules` were run at f31eab66. It took an hour on five cores of a busy machine. Their tests caught 287. Six did not compile, and 14 went unnoticed.

| Breaks | Why | Now |
|---|---|---|
| `drive-domain`, `drive-stuck-thread` | The script's filter missed a suite that has no prefix, so no test ran | Caught |
| `epoch-committed-first`, `epoch-end-last` | Their tests cut the host from the manager, and by then it seems to have changed no epoch. New ones stop etcd, and wait until the change has begun | Caught |
| `old-level` | The test tried only the oldest level | Caught |
| `reference-arrival-checksum` | A second check stands behind the first. The break now removes both | Caught |
| `late-detach` | It used names that had changed | Caught |
| `etcd-commits-confirmed` | It lacked brackets | Mended, not run again |
| `health-hurry`, `packed-not-in-hosts-memory`, `cache-checked`, `refusal-repeated` | Each left something unused, which is an error. The script now builds without warnings | Not run again |

**Still unnoticed.** `attach-yield-race`, `discard-cleaner`, `epoch-old-replies`, `takeover-source-lost`, `loss-stands`, `stale-history`, `refusal-after-claim`, and `snapshot-group-paused-together` in 400 seeds.
Either another rule stands behind each, or its test no longer reaches it. I did not find out which.

**What failed.** For `epoch-old-replies`, delaying both logs' writes until after the new epoch's commit. For `stale-history`, reads that stay stale for 20 s. For `loss-stands`, the test that puts back every lost log. Each passed with the rule broken, and was not kept.

## 20,000 seeds

Seeds 9100000 to 9119999 were run at the same commit, and five failed. None lost data or read a wrong byte.
Three were [a node's slow start](bugs/a-start-waits-again-for-the-same-bad-sector.md). In 9115446 the judge expected a host to hear a goodbye that was sent after it had lost power.
In 9112164 it did not know that a save is refused after a rollback if the run that resumed it was never stamped anew.
