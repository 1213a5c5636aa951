# A node took a want of cores for a slow drive

**Found by.** An independent study of the storm's speed, by a model.

**How it showed.** With 840 desktops on eight cores, and logs that wrap, the write p99 went from tens of milliseconds to between 0.3 and 11 s. Hosts sent 3.5 to 4.1 bytes for each one written, not 2.2.

**Cause.** Settling's thread was queued for longer than it ran, so it fell behind. The node blamed its drive, whose writes took 0.2 ms, and stopped settling for two minutes. Hosts then sent every block again, which takes more cores than settling does.

| Option | |
|---|---|
| Always settle | The study's p99 was 38 ms, but it triples that of `wrap-slow-drives` |
| More readers for settling | 1.3 s, in the study |
| Settle while the log's drive is quick and threads wait | The study's trial: 19 and 25 ms. It would never find a slow pool beside a quick log |
| **The same, but time the pool's drive too** | Kept |

**The rule.** A node lacks only cores if a call between two of its threads has averaged over 0.5 ms within the last 5 s, and both drives answer within 2 ms and twice that wait. Then no arrears build up, and waits for credits do not stop settling.
The threads' wait is also taken off the drive's burden, since timing a drive includes it.

**A wrong first try.** I took off the threads' present wait. When cores came free, that fell sooner than the drive's median did, and the node gave up just then. It now uses a peak that decays over 2 s.

**Measured.** `bench/storms --seconds 15`, synthetic, on eight cores of an otherwise idle 32-core EPYC VM, with files in memory and the set-up of docs/performance.md. Idle cores were not filled.
83b3fc83 and 94a96cf4 took turns, three times each, and every read was checked. Each cell has the three runs in order.

| | Before | After |
|---|---|---|
| 840 desktops: write p99, ms | 8,520; 1,262; 1,655 | 35; 77; 83 |
| Read p99, ms | 8,389; 1,130; 1,507 | 34; 55; 56 |
| Sent for each byte written | 3.8; 3.7; 3.6 | 2.3 in each |
| 480 desktops: write p99, ms | 13; 6.8; 5.3 | 7.3; 5.6; 5.1 |

Below the knee the two are level. Twice the load that the cores carry was not run.

**Tests.** The simulator's threads can now wait for cores. In the drill `wrap-few-cores` they wait 8 ms before each turn:

| | Sent for each byte written | Nodes that gave up |
|---|---|---|
| Without the rule | 3.80 | 3 |
| With it | 2.19 | 0 |

The simulator counts no CPU, so the p99 is 34 ms either way. In `wrap-few-cores-slow-pools` all three nodes must still give up. Two tests of `SettlingPolicyTest` hold the rule alone.
