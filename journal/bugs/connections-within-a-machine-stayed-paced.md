# Connections within a machine stayed paced

**Found by** a model that profiled a storm, and saw `tcp_pace_kick` in a shard.

**How it showed.** Where BBR is the kernel's default, the shards of 480 desktops set the kernel's pacing timer 1,400 times a second, for about 7,000 replies.
In another run all threads set it 1,660 times in a second, and it held bytes back for 0.19 ms in the median, 0.37 at the p90 and 0.9 at the p99.

**Cause.** Such connections were [switched to Reno](../io-layer.md#sending) so as not to be paced, but only once they were established. BBR had marked them for pacing by then, and nothing takes that mark off.
Reno's pace is two windows for each round trip. Delayed acknowledgements made a shard's round trip seem 6 to 16 ms, so it sent at 80 to 220 MB/s on loopback.

**Fix.** A socket for a loopback address gets Reno before it connects or listens (03a83ac0). The timer was then not set at all.

**What it gains.** Those waits, and nothing that a whole storm's p99 could show on a loaded machine. With one disk, in runs that took turns with the program before:

| p99 of four 128 KiB requests every 20 ms, in ms | Before | After |
|---|---|---|
| Reads, files in memory | 2.7, 2.7, 3.0, 2.2, 3.6 | 2.4, 1.3, 4.2, 1.6 |
| Writes | 3.2, 1.8, 3.2, 1.8, 4.9 | 1.8, 1.7, 1.9, 1.8 |
| Reads, on a drive with TLS | 7.0, 11 | 8.0, 3.4 |
| Writes | 18, 5.2 | 7.1, 8.6 |

Streams and single requests differed by no more than the runs of one program did. Those runs had a first form of the fix, which did the same to loopback.

**What is left.** A peer at one of the machine's other addresses is known for local only once it has connected, and so is still paced under BBR: known issue 177, which has no test. The first form withheld BBR from every socket, and gave it back to remote ones.
It was not kept, since it touches every connection between machines for the sake of a few. It was never committed. Debian's default is CUBIC, which marks nothing.

**Test.** `Streams.WithinAMachineBeginWithoutPacing`.
