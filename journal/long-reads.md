# One disk's sequential reads

They reached 1,677 MiB/s, against Ceph's 2,098. The device's own counters showed why: reading 2,048 MiB
fetched about 2,650. Sixteen reads of 1 MiB queue behind each other for longer than one is allowed, so many were
hedged, which lengthened the queue. Credits should have kept hedges to a tenth. But reads that were in flight
together had all seen the same credit, and what they overdrew was forgiven.

2 GiB at depth 16, on an idle 32-core virtual machine, with every process newly started. Medians of three
alternating runs. The device alone gave 1,805 to 2,052 MiB/s.

| | MiB/s | Read from the device, MiB |
|---|---|---|
| Hedged after about 8 ms | 1,491 | 2,655 |
| After 35 ms | 1,798 | 2,061 |
| After 200 ms | 1,751 | 2,061 |
| That, with replies sent by the kernel's workers | 1,620 | 2,061 |
| That, and read in pieces of 256 KiB | 1,807 | 2,084 |
| In those pieces, with replies sent by the loop | 1,286 | 2,084 |

So a long read now also allows for the host's other long reads, up to the 35 ms that was already the
longest wait, and hedges can go into debt. The other two changes gained nothing, and were not kept.

## Uncached short reads

They had seemed to beat the raw disk, 104,000 a second to 75,200. That disk was read by 32 threads, straight after
unsynced writes. Synced first, and at the best of three numbers of threads, it gave 183,000 to our 105,000. The
device counted 1.006 reads for each of ours, so no cache in the machine served them.

Each of the three pools' threads was 95% busy, at about 30 µs a read, with a flat profile. About a tenth of it was
in malloc, so other allocators were tried. Two runs each:

| | Reads/s |
|---|---|
| glibc | 95,100 and 92,300 |
| tcmalloc | 96,200 and 86,600 |
| mimalloc | 89,300 and 85,100 |
| glibc with no fast bins and a larger thread cache | 98,000 and 95,800 |

The two libraries saved a quarter of the user time and lost it again in the kernel. Nothing was changed.
