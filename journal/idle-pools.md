# Pools that stood idle in an overload

The drill `overload-3` gave 0.948 of what the pools can take, against a target of 0.95. It was looked into by a model.
All figures are in virtual time, and the variants were temporary patches on 4820ea8.

## It was not new

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Mean |
|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 0.959 | 0.946 | 0.968 | 0.964 | 0.952 | 0.964 | 0.954 | 0.967 | 0.959 |
| With marks in the logs and bounded groups | 0.948 | 0.969 | 0.970 | 0.949 | 0.961 | 0.966 | 0.974 | 0.967 | 0.963 |
| **And the change below**, 3359e3e | 1.001 | 0.997 | 0.996 | 0.996 | 0.999 | 0.997 | 1.000 | 1.000 | 0.998 |

So marks and bounded groups cost nothing that these seeds can show. They only drew another lot.

## Where the time went

I counted what each pool's drive wrote from 40 to 100 s, on seed 1. The drill already allows 3% for all but guests' blocks.

| Of the drives' time | Before | After |
|---|---|---|
| Guests' blocks | 92.2% | 97.0% |
| Their seals | 0.6% | 0.6% |
| Index pages | 0.7% | 0.9% |
| Map pages | 0.4% | 0.6% |
| Settling, repair, cleaning, copies given up | none | none |
| **Idle** | **5.2%** | **0.3%** |

Segments are counted when they arrive and idleness at the drive, so the columns miss 100% by up to 0.9%. On all eight seeds the drill's figure
was within 0.01 of the part of the time in which the drives wrote. So the drift of the logs' fill is small too.

## What was tried

My first guess was that the logs ask for too little destage at a time. That was wrong. The work was there, and queued at other pools.

A host draws a group by two things: its own segments that each node has yet to answer, and how long that node's last ones took.
The second was added to spare [slow pools](slow-nodes.md). Among equal pools it measures only their queues, and is an average over several seconds, while a
queue lasts about one. All hosts see the same past. My reading is that they leave a pool together when its queue has already gone, and come back together.
The rows fit that: the more the past counts, the worse it is. A node that had taken 0.9 s against 0.6 s got 24% of the segments, not 50%.

| Each by itself | Seeds 1 to 4 | `overload-packed`, seeds 1 and 2 |
|---|---|---|
| As it was | 0.948, 0.969, 0.970, 0.949 | 0.968, 0.951 |
| Logs ask for what exceeds 15% of them, not 22% | 0.950, 0.963, 0.960, 0.952 | |
| Both signs count more: a power of 10, not 4 | 0.920, 0.936, 0.924, 0.928 | |
| Only the last segment's time counts, with no average | 0.982, 0.957, 0.971, 0.996 | |
| Times do not count | 0.996, 0.995, 1.001, 0.996 | 0.987, 0.967 |
| The host's own queue counts twice | 1.000, 0.997, 0.999 | |
| Or four times | 1.000, 0.998, 1.000, 1.000 | 0.963, 0.965 |
| **Only what exceeds twice the shortest time counts** | 1.001, 0.997, 0.996, 0.996 | 0.983, 0.973 |
| That, and the own queue twice | 0.999, 0.998, 1.001 | 0.970, 0.968 |

Times cannot go, since they are all that spares a slow pool when segments are small. For the same reason a heavier own queue should help only large segments.
The dead band takes the cause away at any size. While no pool has a queue, the shortest time is small beside the 0.2 s that was already ignored, so the draw hardly changes.
I did not run a storm on real processes.

| | Before | After |
|---|---|---|
| `overload-1.5`, eight seeds | 0.940 to 0.969 | 0.994 to 1.001 |
| `overload-packed`, eight seeds | 0.833 to 0.968 | 0.965 to 1.025; 0.959 was the least of eight more |
| `overload-3`: p99 of light disks' writes | 1.9 to 2.7 ms | 1.8 to 2.7 ms |
| `overload-3` with one pool at 0.7 of its speed, which leaves 0.925; two seeds | 0.900, 0.886 | 0.929, 0.922 |
| At 0.4, which leaves 0.85 | 0.754, 0.766 | 0.759, 0.778 |

`PlacementTest` holds both sides of the band.

## What is left

In `overload-packed` the drives are now busy for 99.6% of the time. On seed 3, which gives 0.966, guests get 0.92 until 60 s and 0.99 after 70 s, while the drives never rest.
So they seem to be still working off the opening rush.

That rush sometimes holds up light disks too, for 0.6 to 7 s. It did so on 3 of 28 seeds with 0.6.0, on 2 of 8 before this change, and on 2 of 16 after it.
In the three such runs that I traced, the hogs' writes fell to nothing from about 14 to 17 s, and hosts gave up 40 to 355 copies because a sound node had been called slow.
Of nine other runs, one gave up any. So the managers' comparison of drives, while some pools have a queue and others not yet, is the first suspect. I did not confirm it, and tried no cure.
