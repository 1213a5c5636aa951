# What the fixes of 0.4.0 cost a storm

Several fixes are on a request's path: a checksum for each block that a host serves from memory, a note of each answer's time, an empty batch after a
log's last write, and a session for each of `dev`'s processes. They were timed together, not one by one.

`scripts/storm build/millpond`: 600 synthetic desktops for 30 s, on one 32-core virtual machine that ran nothing else. The two commits ran in turn, three times each.

| | Before, 3f3b421 | After, 8154d9d |
|---|---|---|
| Write p99, ms | 14.5, 3.3, 9.5 | 3.2, 2.9, 11.7 |
| Read p99, ms | 1.9, 1.7, 2.4 | 1.7, 1.5, 2.1 |
| Hosts' CPU for a request, µs | 70.9, 73.8, 72.6 | 73.4, 69.5, 73.1 |
| Nodes' | 40.8, 42.1, 41.3 | 42.5, 41.4, 41.9 |
| Device bytes for each written, in the storm | 2.29, 2.28, 2.28 | 2.27, 2.29, 2.32 |
| At rest after, s | 22, 26, 25 | 42, 29, 26 |

Every byte was right in all six. No difference stands out from the noise, except perhaps the time to come to rest. This storm leaves most cores idle. The
README's storms of 1,200 and 1,800 desktops do not, and were measured while `dev`'s processes [shared one session](bugs/a-frozen-node-was-woken-by-its-starters-exit.md).
They have not been measured again.
