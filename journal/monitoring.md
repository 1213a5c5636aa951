# Figures are asked for, not sent

`top` and the web page need each host's latency histograms and each disk's counts, once a second. Only
the design below was built; the alternatives were rejected on paper.

| Option | Why not |
|---|---|
| Add them to heartbeats | By arithmetic, 400 hosts send 1,600 heartbeats a second to each manager. With 30 disks each, its loop would parse 48,000 disks' figures a second, watched or not |
| Have the manager's loop collect them on demand | That loop also runs takeovers, and `top` would go blind with the managers |
| prometheus-cpp's registry and server | Its counters are atomics shared with a scraping thread, and each figure would be defined twice: there, and in the report that `status` uses |

So counters are plain fields of the loop's thread, read by one RPC. A monitor thread, or `top`, takes the
difference of two readings, each timed by its sender's clock. Marks on the reports' fields turn them into
metrics, and prometheus-cpp only writes the text. A role whose loop is stuck fails its scrape, as it should.

Timing and counting one request took 76 to 81 ns in a loop of five million. The same storm spent about
80 µs of host CPU on a request. With 12,000 disks, an open page raised the manager from 3.4% of a core to
4.9% in one run, and from 3.7% to 6.0% in another. The page loaded in 2.8 s in the first, which also timed
the browser's first navigation, and in 1.1 s in the second. The machine's load average was above 80 in both.

libmicrohttpd serves HTTP because it can be driven from our own loop through one descriptor, so a handler
can be a coroutine that makes RPCs, and an idle server has no timer.

## What looking at it changed

- On a linear scale, the 300 ms writes that fill the golden images flattened the storm's latency to
  nothing. That chart is now logarithmic.
- Three disks limited to 40 requests a second, of 7,700 in all, took the cluster's read p99 to 400 ms. That
  is what their guests saw, so it stays, and the throttled disks are listed beside it.
- Killing a node and a host under load showed that the logs told of beginnings only. Nothing said that
  repair was over or that a host was back, and nothing logged a full pool or backpressure. The manager now
  logs each such trouble once, and its end.
- The first test of quiet logs failed about one run in five. Health is `ok` before the last node to start
  has its placement groups, and creating them is logged. The test now waits for them.

## What watching cost at ee50c2d

From `bench/monitoring.py`, with 12,000 disks, 1,200 of them attached and idle on 40 hosts. It is one
run, on a 32-core machine that was overloaded by other work:

| CPU, as a share of one core | host | node | manager | etcd |
|---|---|---|---|---|
| Nobody looks | 0.25% | 0.9% | 3.7% | 2.2% |
| The page is open | 0.25% | 1.1% | 6.0% | 3.0% |
| It has been closed | 0.30% | 1.2% | 3.1% | 1.5% |

| Step | Time |
|---|---|
| Load the page, which measures for half a second | 1.1 s |
| Open an image's 400 clones, or search all disks | 7 ms |
| Scrape a host or a node | 7 ms |
| Scrape a manager, which waits for fresh heartbeats | 0.26 s |
