# Confirming reads, and what a request costs the nodes

Confirming reads was half of the recorded storm's cost: three protobuf calls, each with its tasks and timers. Reads had to stay confirmed, with no trust in a clock.

All figures are from eight cores of a VM whose other cores were overloaded, with files in memory. Latencies moved by a factor of two between equal runs, so go by CPU and wake-ups.
"Before" is aa9376d0. CPU is µs a request, hosts; nodes.

## Why promise 2 holds

A takeover fences at least one of any `copies` logs of the epoch before its owner acknowledges a write. So if `copies` logs, in the boots that the epoch names, find the
term unfenced after a read has come, no later owner had acknowledged anything by then. That rule is unchanged, and is still counted in `Appender::update_lease`.

| Step | Why it keeps the promise | Its breaks, in `confirmations.toml` |
|---|---|---|
| Two logs are asked | Two grants were always enough. The choice, the hedge and the timer decide only when they come | None: `lease-two-nodes` has the count |
| One round for all reads | It is numbered among the renewals as it is sent. A read needs a higher number than any that was sent before it came | `sent-after`, `asker` |
| A fixed notice | The log calls the same `Fences::grant` and `require_grant`. The answer names its boot and each term, under a checksum | `fenced-by-log`, `fenced-on-host`, `boot`, `term`, `checksum`, `grant` |
| A call below level 7 | Its reply is put into the notice's form, and judged by the same code | `by-call` |
| Polling | It changes no message's meaning | None |

The notice goes on the renewals' connection, so no queue of appends delays it.

## Gains

| Synthetic, 240 desktops, 4 s | CPU | The nodes' wake-ups for files, a request |
|---|---|---|
| Before | 75; 68. 68; 61. 69; 63 | 1.0 |
| The notice alone | 68; 63 | 1.0 |
| And short transfers of files in memory on the loop | 69; 47 | 0.01 |
| 314f0040, which also has the new paths of reads and writes | 70; 44. 67; 43 | 0.01 |
| That, not confirmed | 61; 35 | 0.01 |

The third row had the shorter time slice of the table below. **Its gain is only for files in memory:** on a drive the loop already started its own transfers.

| Recorded, two images, one run each unless listed | CPU | A desktop's wait, s |
|---|---|---|
| 48 desktops at 12 times the speed: before | 98; 71 | 3.0 |
| The notice alone | 91; 62 | 5.0 |
| 64 at 16 times: before | 97; 60. 99; 57 | 5.5, 4.5 |
| The notice, files in memory, polling and runs of writes | 91; 42 | 4.0 |
| 60 at 16 times: 314f0040 | 73; 34 | 3.4 |
| That with the trial of help below | 66; 32. 68; 33 | 3.5, 3.2 |
| The trial, asking three logs | 79; 41 | 3.3 |
| The trial, not confirmed | 59; 17 | 1.6 |

Logs poll while a host does, for a client that reads one at a time. With all the changes, such a cached read's median went from 183 to 70 µs, and an uncached one's from 371 to 151.
The cached read's CPU on the nodes rose from 100 to 153 µs. In the same single pair of runs, cached reads at depth 128 fell from 120 to 90 thousand a second, which was not looked into.

## What limits it

**The targets are missed.** The nodes' cost fell by a third in the synthetic storm, where half was wanted, and by two fifths in the recorded one, where two thirds were. Confirming still doubles a desktop's wait.
I had expected the protobuf and the tasks to be most of it. But a bare exchange between two sleeping threads costs each 35 to 46 µs here, and a round is two of them.
Three fifths of a host's time in the synthetic storm are the kernel's, and the costliest function of ours has 2%.

## Not chosen

| Tried | Result |
|---|---|
| A datagram to a thread of its own, as a model with the same cipher work (9b53430e) | One client: 39, 40, 29 µs on the server against 46, 44, 37. Sixteen: 19, 18, 18 against 18, 21, 20. Too little for a port, a key and a defence against replay |
| A busy log sleeps 100 µs where no message wakes it (2c1d7078) | 420 synthetic desktops: 0.36 wake-ups a request against 0.41 and 0.36, and no less CPU |
| Rounds that do not wait for the one before (6bafe03c) | 61; 34, and a wait of 3.5 s: within the noise |
| Ending a strained loop's help from time to time (6bafe03c) | A tenth less on hosts, above. Help ends only below a fifth of a core, which a host in a storm may never reach. Not tried at a storm's usual speed, nor on the sequential rows. **Worth finishing** |
| No help at all (6bafe03c) | 95; 46, since the disks then spread over more loops |
| Huge pages for the heaps, by glibc's tunable | Hosts 58 against 62 and 63 |
| A time slice of 100 µs for logs | No change |

**Not built.** A fetch that carries the confirmation spares one of the two notices, and only if no hit waits in that round and the shard's node has one of the logs. Confirming is now 17 of the synthetic
storm's 112 µs, so it could spare about 8. A log judges a run once, but still copies each record twice and answers each by itself: copies were 3% of its thread under deep writes.

## What failed

- **Below level 7 I first let each read cause a whole renewal.** With 300 disks that cost the nodes nine times as much as 0.8.4's host did. It is now a call that names only the round's disks.
- **`narrow-uplinks` fell to 0.946 of the links, against 0.950.** On a slow link every round counted as late, and was asked again of all three. Mending that gave only 0.947. A count of bytes by method
  then showed confirmations at 0.15%, renewals at 1.3%, and the calls that look for a wrong MTU at 4%. Those now come a third as often while a link has a queue: 0.972 to 0.973 on four seeds.
- **`HungFiles` hung when its folder was in memory**, since it plants its hang in a read that the loop then made itself. The loop now copies only under io_uring, and at most 1 MiB of a file in a turn.
