# A quarter of the site, on 40 machines

## The questions

Written before the runs. One machine has no foreign traffic, no real syncs, and a round trip of 50 µs, so it cannot say:

1. Whether tenants' fair queues starve hosts on a network with its own delay, as [short queues did](where-the-time-goes.md#short-queues-starved-hosts).
2. How soon lost desktops write again when a platform attaches them in one call for each machine, and what syncs add to that.
3. Whether recovery fills real links and drives, with logs that hold two minutes and recorded boots among the load.

The whole site runs for ten minutes only if this quarter meets the targets.

A last question, written before the last run: neither of the first runs that placed disks in one call was made to lose etcd's leader, and none reached the rebuild.
What does an election add on real machines, and does the rebuild fill links or drives beside the storm?

## Method

3 managers, 12 drives in four racks and 25 machines of four hosts each had a virtual machine of 6 cores. None was left out for being slow. A and B shared machines, and so did C and D.

```sh
bench/site/drive ... --domains 4 --desktops 2250 --idle 750 --recorded 5 --seconds 150 --set-up 35 --log-size 6G --pool-size 18G \
  --host-memory 2G --kill HOST... --kill-at 90 -- --compressible --images 8
```

Within a second of the kill, three storage machines and a manager's were cut off. The killed hosts are processes, so they did reset their connections. E ran for 330 s with the loss at 150, and etcd's leadership was first moved to the machine that would go.
In the others I did not check where it was, and their takeovers show no election. Each column is one run. Latencies are of the 20 machines with synthetic desktops.

| | A | B | C | D | E |
|---|---|---|---|---|---|
| Commit | 9151cad4 | 9151cad4 | 4cde40a6 | 4cde40a6 | 0594c287 |
| Tenants | None | One | Two | None | Two |
| The probe: p50; p99, ms | | 5.9; 68 | 6.3; 100 | 8.4; 79 | 5.6; 38 |
| Writes that kept their host: the same | | 9.3; **15,991** | 9.7; 133 | 13; 213 | 9.6; 69 |
| Their reads | | 7.1; **16,253** | 7.9; 127 | 10; 203 | 7.7; 65 |
| Machines of 25 whose write p99 is within 5 ms of their probe's | | | 18 | 15 | 6 |
| Machines of 25 on which no survivor waited a second | | | 21 | 22 | 1 |
| A machine's longest wait: the median; the worst, s | | 3.5; 59 | 2.6; 3.7 | 2.1; 24 | 3.3; 4.3 |
| The last lost disk is taken over, s after the kill | | | 2.0 | 1.9 | 2.2 |
| The failover moved disks first | On 17 of 25 machines | On most | No | No | 9 disks |
| The median recorded desktop's wait, s | | Too late to start | 42 | 40 | 35 |
| Stolen from hosts' machines; from nodes', % | | 20; 23 | 14; 23 | 19; 24 | 17; 14 |

I stopped A while it read back, by mistake, so it has only its seconds' logs and its bytes are unchecked. In the others no byte was wrong and no request failed. B left 152,000 requests unissued.

## The answers

**1. Tenants' queues did starve hosts.** With one tenant, five of 20 machines had a write p99 of 1 to 49 s, from before the fault, and making the recorded images took 66 s where A took 12. The worst second's p99 that I sampled before A's fault was 0.7 s.
That was the default for every cluster with a tenant. 97d592ba holds requests back only where two tenants contend, and after a test has shown that it shortens the delay. Waits in the queue fell from 378,000 in B to 11,000 in C and 313 in E.
These links were never full, so the runs show that the queues do no harm, and not that they share well.

**2. One call takes lost desktops from 9 s to 2 or 3.** At full size, polling and moving twice, [the median machine waited 9 s](where-the-time-goes.md#again-after-the-changes). That is not like with like, but B still moved twice, and took 3.5.
I first had the platform act 0.9 s after a connection broke, and ask for the hosts only then. The failover came first. My reading is that a killed process frees 2 GiB before it closes its sockets. With 0.4 s, and the hosts known beforehand, it lost 9 disks to the failover, of 2,250 in three runs.
The election cost 0.3 s of takeover and about 0.7 s of the longest wait, across different machines. Managers missed etcd for 1.1 s. A bare sync took 0.6 ms, so syncs add little.
After its takeover a desktop has two or three seconds of requests to catch up on, 16 at a time, and the longest wait includes that.

**3. Recovery filled neither links nor drives.** In E, with a rack gone and its copies being rebuilt, a node took in 55 MB/s at most and sent 82, where the tunnel carries about 200. Drives were busy 46% of the time, as in the runs that ended before the rebuild.

## What limits the misses

- **Machines that lose their cores.** D's 24 s was on a machine that lost 3.8 of 6 cores. Its desktops fell behind from the fifth second, though the slowest requests that its host listed took a quarter of a second. All three machines on which D's survivors waited a second had lost two cores or more. One of C's four had not, and I do not know its cause.
- **The only copy on a stalling drive.** In E, 26 s after the loss, a bare write on one storage machine took 3.6 s, and 1.3 and 1.6 s at two other times. On the three machines that I looked at, every read of over a second was in those seconds, or at the loss. Its partner was in the lost rack, so with two copies there was nowhere else to read.
- **The network's own tail.** A write needs two answers and a sync, and is answered in order. The quieter the probe, the fewer machines come within 5 ms of it: half of a slow write's wait is the drive's write.

So the quarter misses, and **the whole site was not run**. The five runs took 141 core-hours.
