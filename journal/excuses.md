# What the judges still excuse, and why

A review of 0.3.0 listed the places where a check had been loosened. This is their state after the fixes that followed.
[the-simulator-excused-too-much.md](bugs/the-simulator-excused-too-much.md) and [the-real-check-knew-no-tokens.md](bugs/the-real-check-knew-no-tokens.md) have those that went earlier.

## Narrowed

| Excuse | Now | What stays, and why |
|---|---|---|
| The simulator's drills ran only on logs of 32 MiB | All run on 4 and 8 MiB too | Nothing |
| ENOSPC on real processes, for 10 s after the pool was 70% full | 5 s, with a planted test | 70%. In a run with 2,909 refusals the emptiest pool that refused was 77% full, so there is little to gain, and the reserves vary with the cluster's shape |
| A storm's command may blame etcd's recovery for 20 s, untested | It has a planted test | Members wait for each other before they vote. The excuse ends as soon as any command has been served |
| `make test` needed checks of only five promises | Eleven | The run's length and load. Removing everything took 5, 6 and 32 s more, and a storm changes the cluster's size. Storms and upgrades have their own cluster tests |
| Group snapshots and migration had no broken rules | Both have | `make test` runs no break, since each is a build of its own |

## Unchanged

| Excuse | Why it stays |
|---|---|
| Promises 10 and 11 are judged on real processes only with `--timed` | 100 ms cannot be judged on a machine that runs other tests. `--timed` does take a storm now. The known issues list the misses |
| The simulator excuses ENOSPC for 10 s and one fault after a full file system | A pool tries its file system again every 5 s, and the news must then reach a manager and a host |
| A storm may be refused, fail commands or leave disks in an outage, and is cut short by a full pool | Promises 9 and 8a say so. With no metadata nothing can be made or removed. Each has a planted test |
| The check removes what storms leave | It lists those disks first, and the judge fails any that no outage explains. The removal only gives repair its room |
| One late heartbeat for each manager | Promise 7c says so. A manager cannot tell a heartbeat that TCP held up from a new one |
| A member of etcd is out from its SIGTERM, and a fault lasts 2 s longer | etcd stops serving at the signal, and a process that was started does not serve at once. Five records passed with the 2 s, the late heartbeats and 15 of the 20 s taken out, but a busy machine would not always |
| An unanswered write may land during a rollback | It may land until the rollback takes effect, which is any time in the command. Only reads that overlap the command may see it: a second pass judges all others as if it had landed before |
| `check` passes a full node that lacks a segment which no map names | Nobody can read that segment, so no copy of anything is missing. If a map names it, `check` fails |
| fio's connections share one process | Four processes are four writers, which promise 3 forbids |
| The tails' bound is tested above 8,192 records | That is its floor by design |
| Tests are skipped without root, FUSE, loop devices or an old release | They cannot run then, and say that they are skipped |

`silence_test` bounds its second wait now. Not looked at again: the erased segment in a shard's cache, the memory of one remote client's test, and the retry in a storm's read-back.
