# Replaying real boots

## The problem

Two traces of a real desktop showed that [our guess](storm-workload.md) was far off. Real reads are seven times larger,
real writes are aligned and are followed by flushes, and the data compresses. Caches and compression tuned on the
synthetic storm would have been tuned on the wrong thing. That storm stays as the yardstick, and a test pins a
fingerprint of its requests, taken before anything here was changed.

## Open or closed loop

The synthetic storm issues requests on a schedule. A real boot cannot: its reads have a depth of 1, and each follows
from the last. Replayed on a schedule, one slow read would pile up sixteen that no guest would have sent, and time to
desktop would not depend on the storage at all.

The traces hold no answers, so the dependencies are inferred. Gaps between two reads of the first trace, and between two writes:

| Gap | Under 64 µs | To 512 µs | To 16 ms | Longer |
|---|---|---|---|---|
| Reads | 60 | 147 | 6,010 | 1,306 |
| Writes | 1,020 | 143 | 588 | 105 |

So what is within 256 µs goes together, and everything else waits for what came before. This overstates the wait a little,
since a real guest runs other processes while one waits for its write. It does so for every storage alike.

Latency counts from the sending, and not from when the pause ended. The client wakes about 40 µs late, which over 8,000
steps is a third of a second: as much as a warm cache leaves of the whole wait.

What a desktop replays is decided by its pauses alone. Stopping at the end of `--seconds` would have given slow storage less to do.

## More recordings

The first two boots ran one script, so each read all that the other did, and 83% of requests had the same successor. A cache
that learns one order would look perfect on them. `bench/record` made nine more, on two other images, three guests at a time
on a busy machine. Between two recordings of one image:

| | Blocks of one that the other reads too | Reads with the same successor | All blocks read by the first four |
|---|---|---|---|
| Xfce | 60 to 89% | 45 to 73% | 732 MiB |
| MATE | 48 to 95% | 42 to 72% | 584 MiB |

The even numbers are held out. Of their blocks, the first and third recordings cover 64 and 100% on Xfce, and 95 and 86% on MATE.
The fifth was made to share a program with the second.

The new guests took 70 to 115 s to the desktop, against 62, with silences cut to 2 s. They were not rescaled.

## Data

Shipping the guests' data would take gigabytes, and a read could then not be checked without holding it. So data is made from
a seed, as before, with the recorded compressibility: 1.8 for images, and 3.3 for writes, of which 15% are zeros. What the new
guests read of their images compresses 1.65 and 1.68 times, so 1.8 is slightly kind. Their writes were not measured.

Noise followed by a run of one word would give any ratio, but LZ4 would pass over the run in one match and look cheaper than it is. Here a
sector mixes new words with short repeats, and blocks vary from incompressible to nearly empty. Every word still depends on the
write and the place, except in blocks of zeros.

## Counting bytes

Bytes on the network and the devices come from the kernel: `sock_diag` for each TCP socket, and `/proc/PID/io`. Counters in
Millpond would differ between the commits that are compared, Ceph has none of them, and the loopback device's totals include strangers.

The network is counted from before the desktops are attached. Otherwise a host that fetches ahead at the attach would get its bytes free.
For a like reason, kept images are read back through the spare host, or the check would warm the next morning's caches.
