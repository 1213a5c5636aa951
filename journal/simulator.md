# The simulator

[docs/dev/testing.md](../docs/dev/testing.md) says what it does. This page says why, what it found, and how
far it can be trusted. Seed numbers are left out, since any change to the code gives a seed another
course.

## Choices

**A checker with no search.** Checking that a history is linearizable is a search in general. Here
every sector written carries a stamp, so a read names its write, and what remains is to compare
intervals: `tests/sim/checker/contents.h` has the rule. A snapshot is one read of every sector, whose
result is learnt later from its readers and clones. In a profile of 60 seeds, that comparison took
1.4% of the time.

**Promise 1 is checked at the drives.** An acknowledgement on one copy shows in a read only after the
right disk and the host are both lost. So the simulated drives report the stamps that become durable,
and each acknowledgement is held against that count. Acknowledging on one copy then fails every seed.

**Faults wait for a cue.** Guests work in bursts, so a fault at a random time would mostly meet an idle
cluster. Each waits for a write, a command or a commit, and falls up to 6 ms after it.

**A turn of a loop takes time**, 1 to 20 µs, so that requests gather into batches and a task that spins
cannot stop the clock.

## What it found

The first run of 40 seeds failed 14 times. These were the faults in the system:

| Effect | Cause |
|---|---|
| Acknowledged writes lost after a drain and one empty disk | `node remove` let a drained node go while its log still held undestaged records |
| A refused `disk rm` removed the disk 3 s later | The attempt that the client had abandoned ran on in a manager that had been paused |
| A guest got EIO, with no data damaged | Each destage replaced the disk's view, so the reload of a stale parent chain was skipped, and still counted |
| A guest got EIO, with one faulty node | One node had deleted a moved segment and the other had a bad copy. That was called damage, so the map was not reloaded |
| Disks stayed down with "lost" writes after mere restarts | A new log counted as damaged, and clearing that was not durable |
| The same, after one empty disk | The mark outlived its cause if the node restarted within 10 s |
| A host opened a disk that it was barred from | With no manager in reach, it opened from memory without a lease |
| `check` failed, and a layer was not cleaned, for 10 minutes | A dead segment came back with a flipped bit, and the unreadable victim stopped the scan that would have dropped it |
| `snapshot create` was refused as "in use" | A rescue acted on a stale owner |
| Takeovers waited for ever | Several at once on full logs needed more than the reserve |
| The cleaner rewrote one layer 1,088 times in 180 s | Seen in the same seed as the last; the cause was not established |

`node_fuzz` found that a pool believed the size of its index, however large.

## Where the simulator was wrong

- It waited for `node remove` to accept a node that was gone for good. Once that node's partners have
  restarted, only `--force` can say so.
- It held ENOSPC against the cluster after it had itself filled a node's file system.
- It failed when two operators changed one disk's limits or size at once, and one was refused.
- Drills first ran on logs of 4 MiB, where writes waited up to 252 ms for credit in 4 of 1,200 seeds,
  each with a slow node. The design sizes a log for a minute of writes; drills now use 32 MiB, and keep
  their limit of 100 ms.

## Can it fail?

Each rule was broken in turn, and 400 or 600 seeds were run, stopping soon after the third failure.

| Rule broken | Seeds run | Result |
|---|---|---|
| Acknowledge on one copy | 8 | All failed: promise 1 |
| Log writes are not made durable | 10 | All failed: promise 1 |
| Replies from the old epoch count in the new one | 207 | 3 failed: promise 1 |
| A fence does not wait for leases | 186 | 3 failed: promise 2 |
| Reads need no lease | 600 | 1 failed: promise 2 |
| A node takes fenced appends | 600 | 1 failed: promise 2 |
| A restarted node's answer counts as complete | 400 | 1 failed: promise 2 |
| A takeover does not append its tail again | 57 | 3 failed: writes lost |
| No host is barred | 600 | 2 failed: promise 3 |
| A new connection does not wait out a broken one | 118 | 4 failed: promises 2 and 3 |
| A snapshot is cut before the acknowledged mark | 11 | 8 failed: promises 2 and 4 |
| Blocks are not checked against their seals | 98 | 3 failed: promises 2 and 4 |
| A layer's floor runs ahead of its writer | 11 | 9 failed: reads fail |
| A node takes appends for another boot | 600 | **Not caught** |
| A fence does not wait for accepted appends | 600 | **Not caught** |
| A segment's commit does not compare its group's version | 400 | **Not caught** |
| A returning node counts as a copy at once | 400 | **Not shown**: one seed hung, and was not traced to it |

The host also checks the boot before it sends, and a fence also waits a lease, which may be why the
first two of those survived. They need tests of their own, or more seeds.

This exercise changed the faults. The restarted node went unnoticed in 600 seeds until the node with
the other copy was cut off at the same time. Since a read without a lease was so rarely caught,
machines are now started again elsewhere as soon as their host is paused or isolated. The probes also
showed that no seed in 1,500 reached ENOSPC; with smaller pools, 8 in 800 did.

## 100,000 seeds

A first attempt stopped after 20 failures in 9,810 seeds. In 17, a host of 1 MiB made writes wait for a
destage that a slow node held up. In 3 the checker was wrong: it took an unanswered write to land before
a rollback was asked for, and a second connection saw it land during the command.

Then 100,000 seeds ran at commit e548383, with 144 million requests and 36 days of virtual time. 14 failed:

| Seeds | Cause |
|---|---|
| 4 | `node remove` let a node go while its partner was down, and the partner came back empty. One seed lost data |
| 4 | `disk migrate` did nothing if its destination had just lost the disk, and so left an earlier migration in force |
| 3 | A migration's destination went on asking for the disk after its client had left |
| 2 | A destage during a takeover declared a loss that had not happened |
| 1 | A dead host's claim was applied late, and nobody took the disk |

Each cause is fixed, and all 14 seeds pass at 60e1880. [takeover.md](takeover.md) has most of them. None
of them would have shown in the few hundred seeds that CI runs.

The run reached all but 12 of 115 probes. It missed `admission.paced`, `etcd.batch_split`,
`log.queue_full`, `log.waited_for_preparation`, `manager.metadata_went_back`, `map.partial_fold`,
`meta.page_read_again`, `nbd.hoarder_closed`, `nbd.refused`, `nbd.too_many_clients`,
`poolstore.scrub_found_damage` and `rpc.call_waited_for_backlog`.

They need what a seed does not have: real etcd, a week of time, hundreds of megabytes in a queue, thousands of
records, a restored store or a client that misbehaves. Unit tests now assert that they reach each. Nine were
being reached already, seven of those without saying so. `log.queue_full`, `log.waited_for_preparation` and
`rpc.call_waited_for_backlog` got new tests, which found no fault.

After late orders, blank pools and overlapped batches had changed, 5,000 more seeds passed. A pool was replaced
beside its log in 209 of them, and a late order was dropped in 850.

## Cost

Those seeds took 25 minutes with 24 jobs on a busy machine. An earlier profile was flat: the allocator took about 23%, copying 9% and
checksums 7%.
