# Lone requests

In the synthetic storm a host gets 3,000 requests a second, nearly each by itself. The aim was 960 desktops on eight cores with both p99s within 10 ms, and half the CPU a request.

**Both are missed, and whole storms show no cheaper request.** 480 desktops kept within 10 ms in one whole storm of three. Half the CPU would be about what the floor takes.

## Method

Eight cores of an AMD EPYC VM, the client's included, with files in memory. **The other 24 were overloaded throughout**, and equal runs' p99s differ threefold.

```sh
bench/storms --dev-up "--log-size 1G --host-memory 1G --host-cache 0 --node-cache 512M" \
  synthetic:480:--clones=0:--snapshots=0
```

Trials changed a setting each second within one storm, or gave it to every other host, which shows about 2% of a host's CPU. Those storms skipped the reading back.
Commit 67465127 has the patches and the tools.

## Whole storms

Every byte was right. "Before" is 1ef32688. "After" is e765a5d7, which also has the day's work on reads.

| | p99, ms: writes; reads | CPU, µs a request: hosts; nodes; client |
|---|---|---|
| Before, 480 desktops | 39; 39. For 6 s: 37; 39 and 21; 22 | 63; 39; 14. 66; 36; 16 and 63; 35; 17 |
| After, 480 | 9.1; 7.9. 27; 24. 17; 15 | 62; 36; 22. 69; 36; 22. 66; 37; 22 |
| After, 600 | 37; 28 | 61; 31; 17 |
| The floor, 480 | 1.2; 0.57 | 33; 33; 25 |

The floor has the messages, copies and checksums, but no cipher, confirmations, maps or metadata. At its 91 µs, 960 desktops would need 8.6 cores, so it too would have to batch.

One write at a time had a median of 66 µs, in one run of `bench/one-host` on e765a5d7. Nothing here was aimed at that.

## Where the time goes

480 desktops, for each request, from the scheduler's counts. The first two columns are before, and the others with both changes below.

| Threads | CPU, µs | Waiting for a core | CPU | Waiting | Switches | The kernel's share |
|---|---|---|---|---|---|---|
| Hosts' loops | 60 | 109 | 69 | 106 | 0.63 | 46% |
| Logs | 25 | 10 | 23 | 29 | 0.20 | 67% |
| The client | 16 | 49 | 22 | 34 | 0.30 | 55% |
| etcd and the manager | 12 | 24 | 15 | 35 | 0.19 | 33% |
| Shards | 7 | 5 | 8 | 15 | 0.10 | 62% |
| Pools, their blocking threads, hosts' workers | 6 | 12 | 10 | 24 | 0.06 | |

The second storm was longer, and so settled more. Less waiting means less batching, so hosts and the client pay more for a request once they get their cores sooner.

A request takes a host one packet, 1.15 system calls, 5.7 calls of `operator new` and 12.5 readings of the clock. It takes the logs 0.74 packets and 0.84 calls of `io_uring_enter`.

| Of a host's loop | Share |
|---|---|
| Sending on TCP, with the receiver's side of loopback and its wake-up | 19% |
| Receiving on TCP; NBD's socket; switching | 4%; 9%; 4% |
| The kernel's timers | under 1% |
| The cipher, checksums and copies | 10% |
| Allocation; the clock | 6%; 1.5% |
| The rest of our code, where no function has over 0.7% | about 35% |

**The slowest 1% wait for cores**, and not for drives or page faults, of which a host has 0.001 to 0.03 a request. A woken host gets its core after 0.1 ms in the median and 4.3 at the p99, a log after 0.14 and 6.5, and a request needs four such turns.
During waits of over 8 ms, half a core to two cores were idle. In a third of a sample of them the kernel's `kdamond` had the core.

## Sessions

At first hosts and the client waited 8 to 12 ms while other hosts ran on their core, and one to three cores were idle.
`dev up` gave each process a session, and nodes nine times the weight, and this kernel shares cores out by session. Vitastor, the floor and their clients were always measured in one session.

With all in one, the write p99 of single seconds was 3.2 and 7.6 ms, against 13 to 18. Giving logs and shards their priority back made it 18 and 29. Taking it from them in separate sessions left it at 16 to 26.

**This corrects the benchmark, and gains a real site nothing.** [It was once declined](storm-scheduling.md) for that reason, before there was a peer to be fair to. Earlier versions lack it, so a comparison of p99s with them flatters this one.
It is an option, which `bench size` prints, because the kernel wakes a frozen process of the session when its starter ends.

## Huge pages

A miss of the TLB costs about 38 ns here, and a host that wakes has lost all its entries. With its committed heap on huge pages, a host took 3%, 9% and 4% less than its neighbours, in three storms. **Kept.**
A heap that grows later stays on small pages, since a first touch would hold up guests.

## What gained too little

| Tried | Result |
|---|---|
| A pause between a host's turns, at 480 desktops | Hosts 67 µs without, 63 at 0.8 ms, 57 at 1.5. Logs 19, 18, 16. The mean of seven seconds' write p99: 20, 16, 19 ms. At 600 it spared 4% at most, since the queues batch by themselves. Every request would wait for it |
| One wake-up for both logs' answers, by io_uring's least wait | A host's switches fell from 0.75 to 0.64, or to 0.52 if it waited for more. Its CPU was 66 to 67 against 65 |
| Confirmations on the appends' connection | Hosts 59 against 60, logs 14 against 15, at 540 desktops. Reads' p99 rose from 30 to 40 ms |
| Profile-guided compilation with ThinLTO, of the 86 files on the path | 5% of a host's CPU. Not worth a profile that must be kept fresh |
| Huge pages for the code, or for a log's heap | Nothing |
| Prefetching a disk's objects, sockets, frames and spare buffers | Nothing |
| Pinning threads to one, two or four cores | Nothing |
| Slices of 0.1 to 0.4 ms; `SCHED_BATCH` for loops | Nothing that the noise let me see |
| Idle or low priority for etcd, the manager, pools and workers | Reads' p99 halved at idle priority, writes' did not, and destage starved |
| Commits every 80 ms, not 20 | etcd and the manager took a quarter less, 0.12 of a core. Every ordinary command in a storm would wait for it |

## What stands in the way

I expected wake-ups and timers to be the cost. A third fewer wake-ups spared nothing, and six requests to a wake-up spared only a sixth.
The cost is for each request and each message, and spread evenly: half in the kernel, and half in cold code and data that neither prefetching nor a better compiler made much cheaper.

A storm of 240 that was starved of cores, and so seconds late, took 14 requests to a wake-up. It still cost hosts 32 to 36 µs, logs and shards 15 to 18, the client 11, and the rest about 30.
That is 960 desktops on nine cores. So no batching reaches the target. It would take fewer messages by design, a front end that is no socket, and metadata and settling that are nearly free.
