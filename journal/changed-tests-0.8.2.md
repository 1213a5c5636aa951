# The tests that 0.8.2 changed

A model that wrote none of them read every change to an existing test, judge or harness from f31eab66 to 90c66626. Each trial ran once, unless a count is given. Nobody else has checked its three mends.

## What was wrong

| Where | Fault | State |
|---|---|---|
| `sim/cluster/operator.cc` | An unreadable block in any log excused two refusals, even if its node had not started since | Mended: only for 30 s a block, and 10 s more, after that node's start. No violation was planted |
| `sim/checker/refusals.cc` | A run that resumed a save excused that save's refusal after a rollback, even if it wrote nothing. Such a planted refusal passed | Mended: it also takes a write, force or a fault |
| `test_a_dead_old_host_lets_no_stranger_in...` | It waited up to 120 s for a refusal that its expected failure asked for at once | Mended, and passed 30 times. In three other runs no stranger got in, nor after a restart of the manager or the host |
| `promises/ownership.py` | A remote client's unanswered writes may now land after another client has opened the disk read-only, with no limit of time. Read plainly, promise 3's words on a broken connection forbid that | Open, and a known issue. The client's own return, or another writer, still ends them |

## Were the old judges wrong?

Five seeds fail at f31eab66. They were replayed on that product, with only the new judges, as mended.

| Case | Result | Verdict |
|---|---|---|
| 9103978, 9106530: a node starts late | Pass | Yes |
| 9112164: a save after a rollback | Passes | Yes. A test of 0.8.1 requires that refusal |
| 9115446: a goodbye to a host without power | Passes | Yes |
| 9112625: a start waits again and again | Still fails | The excuse does not hide that bug |
| The record of the remote close | 24 violations, and none once its connections are marked as remote | Probably. Its host was taking 0.3 s a write, with 4 MiB behind the one that landed. That the close was queued too is inferred. An excuse of 2 s would have been enough |

## Tried with a planted fault, or without the fix

| Change | Trial | Result |
|---|---|---|
| A tool with one connection, in the simulator's judges | A second connection, and a refusal after the first has closed | Both found |
| `refusals.cc` | A refusal after a run that wrote nothing, or was stamped anew | Both found, the first once mended |
| `ownership.py` | Its author's two planted violations | Found |
| The test of a bitmap, whose `reconnect-delay` fell from 60 s to 3 | 0.8.1 | Fails on its bug |
| `test_a_restore_that_was_never_started_lapses` | 0.8.1 | Two cases fail on their bug, and the third in its staging |
| The tests of a damaged revision, a long stop, added managers and a dead old host | 0.8.1 | All fail |

The violations that were planted in judges are now unit tests. With the mends, 100 seeds passed.

## Looser or narrower, and only read

| Test | What it no longer shows |
|---|---|
| `Cluster.up` | The defaults of `dev up`. Tests keep one member of etcd and plain names, as before. Each new default has a test |
| `test_a_vm_started_twice...` | A second connection at the destination. It now requires the refusal of a stranger |
| `MigratingBesideAReader`, and the test of a stranger at a destination | A migration by plain name, which commands before 0.8.2 still ask for. Their three expected failures pass with the printed name, and nothing shows those bugs with an old command |
| `test_no_node_joins_unasked...` and two tests of set-up | Nothing, but a join beside a lone member now takes `--lone-etcd` |
| `test_a_damaged_revision...` | A warning in the first `status`. It may take 30 s |
| `test_image_cache.py` | An empty list of problems. Exactly the lone member's is allowed |
| `PowerCutWithAnOldPool` | That `status` names the old node. It names the one to start |
| `AHostIsNotListedAsDrained...` | That the VM's disk is counted. It checks the new field that `host ls` goes by |
| `Migrating.ABitThatFlips...` | The count of large messages that do not hold the block |

None of these was seen to hide lost data or a wrong answer.

## As strict or stricter, and only read

- Commit 9ee4023e had put a wait of 1 s into `ALateNodeBringsBackWhatAnOldLogLacks`, which hid a loss, and had changed the simulator's `fatal_blackout`. Since its undoing both are exactly as in 0.8.1. So is the expected failure of a disk that should open unaided.
- Three tests failed in CI, of `Hedging`, `SlowPool` and `Members`. Their limits and seeds are unchanged.
- Every deleted test has a successor. A host that knows one manager must now outlive it, where the expected failure asked only for a warning.
- The simulator has lost its excuse for a reprinted name. Some seeds now replace the master key, share etcd, or give a token to a local QEMU, so a seed's run differs from 0.8.1's.
- The fuzzers keep their seeds and counts.
- No rule break is gone. Those that were reworded or given another test were not run for this review.
- The rest add cases or assertions, share their staging, follow a new message or figure, or make an expected failure an ordinary test.
