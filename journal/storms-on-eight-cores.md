# Storms on a machine of eight cores

**Vitastor is still ahead, and no target is met.** Past the knee the new code is steadier. Below it, and in recorded boots, no gain shows.

## Timing fairly

On eight cores of a larger machine, Linux leaves some idle while threads queue. A program that moves queued threads to idle cores had mended that, but it is one more thing to trust. Taking the other 24 cores offline needs none.
`bench/storms` now prints how many of its cores were idle, and how many the hypervisor took. Vitastor was built against the newest cpp-btree to be had, and its monitor with antietcd 1.3.1, which it does not use here.

## Runs

The three took turns, on a machine that ran nothing else. Each cell has three runs in order. In the first round the hypervisor took 33 core-seconds from the first and third columns together, and 14 from the second. No byte was wrong.

| | d517da58 | b47fc8ab | Vitastor |
|---|---|---|---|
| 480 synthetic: write p99, ms | 32; 9.2; 6.2 | 21; 6.0; 7.0 | 9.5; 5.0; 5.6 |
| Read p99 | 33; 9.2; 6.5 | 21; 6.1; 7.2 | 5.3; 3.0; 3.3 |
| Hosts' µs a request | 74; 69; 69 | 78; 68; 69 | |
| 720: write p99 | 7,471; 62; 29 | 81; 24; 18 | 958; 16; 14 |
| Read p99 | 7,406; 62; 30 | 58; 24; 18 | 893; 8.4; 7.9 |
| 240 held-out boots: the wait, s | 9.8; 4.9; 5.2 | 6.2; 7.0; 5.1 | 10.1; 4.5; 4.5 |
| Write p99, ms | 12; 6.3; 5.8 | 7.8; 7.9; 5.5 | 36; 14; 14 |
| Read p99 | 12; 5.6; 5.5 | 7.6; 7.9; 5.3 | 12; 5.8; 5.8 |
| A desktop's requests to nodes | 490; 513; 531 | 227; 225; 209 | |
| The client's µs a request | 50; 42; 42 | 51; 54; 49 | |

Between the first two columns are [tcmalloc](allocator.md), [commits at leisure and gentle settling](background-work.md), [following boots](following-boots.md), and [the choice of a read's copy](bugs/a-node-with-last-copies-got-reads-that-others-could-serve.md).
They were timed only together on a quiet machine. Each entry has its own figures from a busy one. [Holding a record's room until it is acknowledged](room-ledger.md) came later, and only the 32-core runs have it.

- **d517da58 collapsed once at 720,** when the hypervisor took its cores, and sent 3.4 bytes for each written. So [that cure](bugs/a-node-took-a-want-of-cores-for-a-slow-drive.md) may have a hole. It was not traced.
- **Following boots halves the requests that desktops wait for, and their wait is no shorter.** On loopback a fetch costs little more than the confirmation that runs beside it.
- The client takes more CPU in recorded storms. I do not know why.

## What stands in the way

| Target | |
|---|---|
| Half of Vitastor's wait | Each of 3,850 steps is confirmed. [Letting kernels answer](tripwires.md) is the only sound way found to make that cheaper, and it gained nothing between machines |
| Under its p99 at 480 | Both spend about 130 µs a request, and 1.2 to 1.8 cores are idle. But our requests [queue for a core](the-tail-of-a-storm.md) five times or more, with NBD's hop and the confirmation |
| 10 ms at 720 and 960 | 720 leave 0.2 to 0.4 of a core idle, at 100 µs a request. 960 leave 84 µs for everything, where the floor took 98 at 480. [No part of a host](a-hosts-cpu.md) is large enough to make the difference |
| 5 ms with 1,800 on 32 cores | 10 and 16 ms, with 5.7 cores idle. Not traced |
