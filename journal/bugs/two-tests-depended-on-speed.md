# Two tests depended on speed

Each failed once, at a load of about 100 on 32 cores. The system was right in both.

## A stream was logged

`test_a_stream_outlives_its_host_and_a_node` allows the logs twice the stream's size, and they took 3.2 times.

The first guess was that straight writes were late, and fell back to the log. But a host's patience grows by a quarter with each late
write, and the stream's shape alone changes the result. Three runs of 96 MiB, with the drives in memory, at a load of about 60:

| Writes | Logged, for each byte | MiB that went straight |
|---|---|---|
| 1 MiB, depth 8 | 0.45, 0.54, 1.67 | 86, 83, 57 |
| 1 MiB, one at a time | 4.0 | 0 |
| 4 MiB, depth 2 | 0.00 | 96 |

A host sees a deep queue only if the client sends faster than the logs answer. A starved Python client does not, beside logs in memory.
The test now sends writes of 4 MiB, each a deep queue by itself, and allows the logs half as much. Since a write may still be late,
it waits for a stream that meets that bound, with new data each time. `StraightWrites.AStreamIsWrittenOnceForEachCopy` holds a single
stream to its bound, in virtual time.

## A member's choice was read too soon

`test_a_leader_that_skips_every_entry_is_outvoted_and_not_copied` read a member's log straight after `dev start`, which returns after 20 s
whether or not the member has joined. The member first compares two others, of which one answers no commit. That `dev start` took 17 s at a
load of 40. The test now waits for the line, which a member that took the leader's copy would never write.
