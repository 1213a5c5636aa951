# The first storm on a fresh machine

## The problem

On a fresh machine `make run` once showed a write p99 of 98 ms, where later runs show 4. That run's logs are gone.

## Finding it

It did not come back unprovoked. On a fresh 32-core machine, straight after the build, 600 desktops had 4.5 ms, and then 3.4 and 3.5.
On two cores 30 desktops had 2.2. So I provoked the two things that only a first run meets, apart from
[untouched memory](first-touches.md), which gives seconds. Each is one storm of 600 desktops for 6 s.

| | Write p50 | p99 | Each second's p99 |
|---|---|---|---|
| Nothing | 1.4 | 3.8 | 4.4, 3.3, 3.8, 3.3, 4.9, 3.4 |
| The build's 600 MB of dirty pages are written back in the third second | 1.4 | 328 | 5.1, 3.7, **365**, 24, 4.3, 2.9 |
| The nodes are still writing out their new logs, of 10 GiB | 39 | **104** | 71, 105, 98, 83, 124, 121 |

The last row is the best match, and a slower disk would give it with smaller logs. The second is possible too: those pages had stayed dirty
for minutes, so they can be written at any moment. I cannot tell which of them the first run met.

## The fix

`make run` syncs its file system first, and passes `--settle`, which waits until the servers write under 8 MiB a second. Logs now hold a
whole storm and are eight times as large, so without the wait the last row would be the usual one.

That mends the benchmark, and not the node. One that is added under load still writes out its log as fast as it can, on a drive that already takes guests' writes.
