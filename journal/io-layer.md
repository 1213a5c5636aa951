# The I/O layer

A host handles about 3,000 small requests a second, so nearly every one finds its thread asleep, and the
cost of a request is its wake-ups and system calls. The aim was one system call for each turn of the loop.

All figures are from a 32-core virtual machine (AMD EPYC, Linux 7.3, ext4 on virtio) that was busy with other
work, at a load of 30 to 40. Times moved by a factor of two between runs, so variants were alternated, and
counts and shares of a profile are given where they answer the question. "The storm" is `bench storm
--desktops 120` on 4 hosts and 3 nodes, about 11,800 requests a second, watched for 5 s. The rest is
`io_bench`. Commit 70f3bc0 has every variant of the driver.

## io_uring against epoll

| Storm, hosts and nodes together, three runs each | io_uring | epoll and threads |
|---|---|---|
| System calls | 183,000 to 195,000 | 320,000 to 526,000 |
| Context switches | 79,000 to 83,000 | 96,000 to 156,000 |
| Host CPU a request | 83, 94, 89 µs | 84, 93, 82 µs |
| Node CPU a request | 67, 73, 74 µs | 102, 91, 70 µs |

The third epoll run fell behind, and so batched more. I expected io_uring to win on sockets, and it does
not: hosts cost the same, and so does a 4 KiB exchange with both ends on one core (20.8 µs against 19.7, and
13.0 against 13.7 on 30 streams; medians of five). Entering the kernel is cheap next to TCP and the wake-up.
It wins on files, where the fallback pays two more wake-ups for each operation:

| CPU an operation, medians of three | io_uring | io_uring, forced to its workers | threads |
|---|---|---|---|
| Durable 32 KiB, overwriting | 54 µs | 109 µs | 112 µs |
| Durable 32 KiB, into a hole | 148 µs | 130 µs | 260 µs |
| Random 4 KiB reads, 32 at once | 7.8 µs | 12.5 µs | 57 µs |

These leave out the kernel's own threads, which finish a durable write. So files are submitted inline, and a
log should overwrite: the median write took 228 µs there and 508 µs into a hole.

## Receiving

| CPU for a 4 KiB exchange, one core, medians of five | 1 stream | 30 streams |
|---|---|---|
| A receive submitted for each message | 26.7 µs | 15.9 µs |
| One standing (multishot) receive | 20.4 µs | 12.6 µs |
| Standing, withdrawn for large reads (kept) | 20.8 µs | 13.0 µs |

For 1 and 16 MiB messages the timings could not tell the last two apart. A profile could: the standing
receive spends 7% and 12% of its time on a copy that the direct one does not make.

Readers get a copy of just their bytes rather than a slice of the receive buffer. I did not build the
slices: a 4 KiB block in a cache would pin 32 KiB, and all of `memmove` is 1% of the storm.

## Sending

A send completes during submission, so the call that carries it returns at once and the loop enters again to
sleep. I tried two ways round that.

| | System calls in the storm | Host CPU a request | 4 KiB exchange, 1 and 30 streams |
|---|---|---|---|
| Ordinary completions (kept) | 183,000 to 195,000 | 83, 94, 89 µs | 20.8, 13.0 µs |
| No completion unless the send fails | 101,000 to 142,000 | 87, 99, 87 µs | 20.9, 14.7 µs |
| `sendmsg` called directly | not run | not run | 18.3, 13.0 µs |

The second meets the aim of one call a turn and saves nothing that I could measure, while it takes the
absence of a completion as proof of success. The third's gain on one stream was within the spread of the
runs (17.9 to 21.5 against 19.2 to 22.7).

What did matter was not in the driver. This kernel defaults to BBR, which paces even loopback. With Reno on
connections within a machine, 1 MiB exchanges went from 1,718 to 2,448 a second and 16 MiB ones from 99 to
130 (medians of five). Between machines the operator's choice stands.

## The allocator

The storm makes 67 allocations a request, most of them coroutine frames.

| Share of the profile of hosts and nodes | Allocator | Its system calls | Hosts' memory |
|---|---|---|---|
| glibc (kept), four runs | 8.3 to 9.4% | 1.4 to 1.6% | 543 to 552 MiB |
| mimalloc 2.0.9 preloaded, never decommitting, one run | 7.1% | 0.1% | 713 MiB |
| glibc, with freed frames kept on a list for each thread, three runs | 5.8 to 6.0% | 1.3 to 1.5% | 549 MiB |

With its defaults mimalloc took 645 MiB and 70% more page faults, and doubled the cost of a 16 MiB message.

glibc's own fault is to return large buffers to the kernel between bursts. Fixing its thresholds halved the
page faults of hosts and nodes for writing 256 MiB and reading it twice (173,000 and 161,000 against 331,000
and 300,000), with 6 to 15% less CPU. They held 80 to 130 MiB more between the four of them after the writes,
and no more after the reads. That was with a threshold for `mmap` of 16 MiB; the code has 32.

## Where the time goes

In the storm, the kernel has 70% of the samples: 15% in switching to a thread that has been woken, 9% in
waking one, and most of the rest in TCP. The code in `src/runtime/os` has 3%. What is left to gain is in fewer
messages, not in a cheaper loop.

## The handshake's curve

Cluster connections first left the choice of curve to the system, which here put P-384 first. A handshake cost
the server about 8 ms, and a node to which 400 hosts reconnected missed its heartbeats. `openssl speed` gave
1,116 exchanges a second for P-384 and 24,171 for X25519, which is now named in the code. Listeners also
accept one connection a turn.

## Readiness that was not

Two storms in about sixty hung, one of them shown to be waiting on a single desktop. I had assumed that an
io_uring poll reports the state of a descriptor, and it reports the wake-up: the bytes may have been read
since. libnbd, told to read when there is nothing, stops sending. That it caused the hangs is likely but was
not seen in a hung process. The same assumption made `hung_up` fire when a peer merely stopped sending. Every
wait now confirms with `poll`, and two tests fail without that.

## What a killed process holds

io_uring lets go of its files some time after its process has died, by which time a restart may want them. So
a listener is polled through an epoll descriptor, which holds no reference, and opening a file waits up to
2 s for its lock.

The suite also passes, on both drivers, under Debian's Linux 6.1.0-50 in QEMU.
