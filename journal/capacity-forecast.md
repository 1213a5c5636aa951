# When the pool will be full

An operator had no trend, and no split of the pool by what it is for.

## What is followed

The pool's use is no guide: garbage grows to half of the live data, and then to most of the free room. So the trend is of live data, and garbage counts as room.
The cleaner already keeps each layer's totals, so the split needs no map and no call. Keeping it up to date change by change would need a share for each layer in memory. A walk on demand needs none.

## The estimator

`tests/unit/manager/growth_test.cc` has the histories. The rejected options were judged by reasoning, and not built.

| Option | Fault |
|---|---|
| Least squares on samples | One import is growth for the whole window. A daily reset tilts it by the hour of asking |
| Theil-Sen on daily peaks | An import in the middle of the window is in half of all pairs |
| Median of daily differences | Under a weekly reset six days in seven rise. Growth that comes once a week is missed |
| Median of weekly differences | Needs 22 days before it outvotes one import, and follows a new trend after a fortnight |
| Chosen | The daily median at first, the lower of the two until day 22, and then the weekly one. Never less than the least of the last seven daily rises |

No real site's history has been tried.

## Its cost

With 12,000 disks and 84,000 snapshots, as `bench/many_disks.py commands` makes them, eleven runs of `status` took 142 to 311 ms, median 252. On the same cluster while empty they took 140 to 295 ms, median 201.
Only 112 of those layers had data, and the walk passes quickly over the others. A site whose layers all have data has not been timed. The walk yields every 1,000 layers, and rests 99 times as long as it took.
