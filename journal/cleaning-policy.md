# The cleaning policy

Draft A was a commit that was squashed into 3f3b421. Only that can be checked out.

The target: at 80% full with skewed overwrites, at most 2 bytes written a copy for each byte destaged,
and 1.2 times live data once idle. I read "80% full" as live data, which is the harder reading.

The tables are from `build/bench/cleaning_policy/cleaning_policy`, which runs the real policy on a
model that only counts blocks: 20 disks, 200 writes a destage, ten times the capacity. It counts map
pages and checksum blocks. "90/10" sends 90% of writes to 10% of blocks; "nested" repeats the skew
within the hot part.

## Ranking victims

Blocks written for each one destaged, with live data at 80%. `u` is the live share of a segment.

| | uniform | 80/20 | 80/20 nested | 90/10 | 95/5 |
|---|---|---|---|---|---|
| emptiest first | 3.60 | 3.39 | 3.58 | 2.92 | 2.36 |
| (1-u)/(1+u) × age | 3.53 | 3.04 | 3.45 | 2.15 | 1.61 |
| (1-u)/u × √age | 3.55 | 3.04 | 3.34 | 2.21 | 1.59 |
| the optimum under exponential decay | 3.52 | 3.02 | 3.39 | 2.08 | 1.50 |
| **(1-u)/u × age** | 3.53 | 3.01 | 3.38 | 2.08 | 1.49 |

At 60% the same row reads 1.75, 1.65, 1.87, 1.36 and 1.17.

The first version (cc03116, measured at af55e7f) let survivors inherit their victims' age, so that
"age" meant the age of the data. That was a wrong guess. Survivors of a young victim still hold hot
blocks, and an inherited age has them cleaned again too soon:

| With inherited age | uniform | 80/20 | 80/20 nested | 90/10 |
|---|---|---|---|---|
| (1-u)/u × √age, as first built | 3.67 | 3.14 | 3.48 | 2.28 |
| (1-u)/u × age | 4.19 | 3.66 | 4.47 | 2.54 |
| (1-u)/(1+u) × age | 4.47 | 4.21 | 4.99 | 2.71 |

I then derived the best rule for segments that decay exponentially, and it did no better than the
plain product with a segment's own age. The plain one stays.

## Keeping blocks apart

These were tried in a scratch copy of the model, with the exponential rule.

| | 80/20 | 80/20 nested | 90/10 |
|---|---|---|---|
| survivors apart from fresh writes | 3.06 | 3.41 | 2.25 |
| **and second-time survivors apart from first** | 3.02 | 3.39 | 2.08 |
| four generations | 2.97 | 3.38 | 2.05 |
| and fresh writes split by whether they replace a survivor | 2.98 | 3.35 | 2.05 |
| four generations, and fresh writes split by an oracle that knows the hot set | 2.74 | 3.08 | 1.88 |

Two classes take most of the gain. Splitting fresh writes would double the segments of every destage
for nothing. Even the oracle is far from 2 at 80/20: with 3% in reserve and 2% of headroom, the
segments in use are 84% live on average (arithmetic). **So the target is met only for skew steeper
than 90/10, or with less live data.**

## When to clean

Cleaning early only costs more, so a busy pool lets garbage take most of its spare space. An idle one
moves every segment that is at most 7/8 live, which bounds the space at 8/7 with no further rule. That proved too costly: see [cleaning for a reason](cleaning-for-a-reason.md).

## Finding what is live

The planner reads whole maps, but only when the record's count says that an eighth of the layer has
died since the last scan, or a 64th when space is wanted. An order does not: it reads its victims and
looks up each block's tag, so its cost does not depend on the size of the map. The price is reading
dead blocks. Since the order has then seen every block of a victim, its commit proves the victim dead,
and the segment goes at once, which a full pool needs.

## On a real cluster

`bench/cleaning.py churn`, with 90/10 skew on three nodes of 2 GiB, over the second half of each run:

| Clones | Live data | Capacities written | Cleaner's bytes for each destaged | Device bytes a copy |
|---|---|---|---|---|
| 200 | 77% | 2 | 0.98 | 2.10 |
| 2,000 | 78% | 1.5 | 1.27 | 2.52 |

The model gives 2.08 at 80%. With 2,000 clones in so small a pool, a destage is a few blocks, and its
page and checksum block weigh much more.

## Trying to reach 2

The tables above were made with an eighth of the spare space kept as headroom. I tried these in a
scratch copy of the model, with 90/10 skew: for tiny disks (1,400, at 78%, 32 writes a destage), and
for the usual 20 at 80%.

| | Tiny disks | 20 disks |
|---|---|---|
| as it was | 2.16 | 2.08 |
| **a 16th as headroom** | 2.08 | 1.99 |
| a 32nd | 2.06 | 1.97 |
| no order that frees under 24 blocks | 2.10 | 2.08 |
| a chosen layer gives up segments ranked 0.3 of the cutoff; 0.9 | 2.14; 2.19 | 2.15; 2.06 |
| age to the power 0.5; 1.5 | 2.18; 2.23 | 2.21; 2.14 |
| fresh writes split by whether they replace a survivor | 2.24 | 2.10 |

A 32nd is less than the 1% of live data at which the pool counts as full. Refusing small orders only
seemed to help: it missed its goal, and so kept less headroom. With the goal met, and a 16th, it gave
2.10 against 2.08.

On a real cluster with 2,000 clones, at 78%, one run each:

| | Guests' speed | Cleaner's bytes for each destaged | Device bytes a copy |
|---|---|---|---|
| as it was, with logs of 192 MiB; 1.5 capacities | 18 MiB/s | 1.32 | 2.57 |
| logs of 64 MiB, a 32nd, four times as many small orders at once; 1.5 capacities | 18 MiB/s | 1.11 | 2.39 |
| a 16th, 2.5 s of inflow as headroom, no order under 24 blocks; 2 capacities | 19 MiB/s | 1.00 | 2.27 |
| **the same with small orders, and 16 workers instead of 4; 10 capacities** | 22 MiB/s | 1.18 | 2.45 |

**So the target is missed.** The last two rows differ in three ways, and I do not know which of them
made the difference.

The pool keeps room for what is in the logs, so large logs beside a small pool cost garbage its space.
Map pages, checksums and the nodes' indexes add 0.25 to 0.28 whatever the policy, since a clone
here has 300 blocks and destages about 20 at a time.

A trace of the rounds showed guests waiting for room while the cleaner saw no need for more. It kept
1.5 s of the inflow free, but hosts hear of new room about that late, so a throttled inflow stayed
throttled. It now keeps 2.5 s. That headroom is much of a pool that is overwritten in a minute or two.

No policy was tried after that. By arithmetic, about 14 of the 22% that is spare here cannot hold garbage: the cleaner's reserve 3, the zeroings' 1.7, margins 1, the
logs' records 2 to 3, headroom 2, and pages and checksums 4. So the gain would have to come from those. The figure could not be taken again at draft A: with logs of
64 MiB the 2,000 clones wrote about 1 MiB/s, and had added 2% of the run after several minutes. A smaller run was as slow at ca461ac. The cleaner was not the cause:
[the logs' share was stuck](credit-controller.md#shares-that-stayed-low).

### Where the rest goes

With that mended, `bench/cleaning.py churn --turns 1.5` wrote 18 MiB/s again, with its files in memory. One run, with live data at 78%:

| For each byte destaged | |
|---|---|
| The byte itself | 1 |
| What the cleaner wrote: blocks, and its map pages | 1.29 |
| Destage's map pages, all checksum blocks, and the nodes' indexes | 0.24 |
| In all | **2.53** |

The pool stood at 92 to 93%, so garbage, pages and checksums together had 14 to 15% of it. The rest is arithmetic. A burst of this benchmark is a set of blocks, so repeats among
the hot ones fall out, and 13% of what is destaged is cold, not 10%. Hot blocks die where they lie, so the cleaner copies about ten blocks for each cold one, which means
victims that are 91% live. A total of 2 needs them 85% live: about two thirds more garbage, or some 7% of the pool. That is all that the reserves, the margins and the headroom
hold together. They keep a full pool from wedging, so I left them, and changed no policy. I had no room for a run with clones of a real size, where the model gives 1.99 at 80%.

`bench/cleaning.py latency --pool-mib 1024` ran twice, at real-time priority with its files in memory, beside other work. These are its write p99s in ms, without and then with about 270 MiB cleaned:

| Run | Three pairs |
|---|---|
| Beside a benchmark of 12 cores | 3.3, 25.9; 1.0, 15.2; 1.2, 1.2 |
| Five minutes later | 1.6, 1.5; 0.9, 1.2; 1.2, 1.0 |

I take the two slow storms for the machine's doing, since other storms then had such seconds with no cleaning, but `millpond slow` was not asked. Those storms are not on the pool of 2,000 clones.

## What went wrong

- A long run of trims once lost its NBD connection. The host was not at fault: benchmarks borrow the
  tests' cluster, whose watchdog stopped it after ten minutes without a word. A client that only trimmed
  one block was cut off at 600.1 s, with SIGTERM in the host's log.
- The simulator found a dead segment that came back rotten with a node. It was chosen as a victim,
  could not be read, and parked its whole layer, scans included, so it was never found dead. An order
  now falls back to the map when tags cannot be read, and only a live damaged block keeps a segment.
- The simulator also found one layer being rewritten for ever. I could not replay that seed, but found
  a way to the same end: orders shrink with the pool, small segments were moved one to an order, and
  so never merged. An order now has room for at least two.
- With 2,000 clones on an overloaded machine, orders were of a few dozen blocks each, and the cleaner
  moved under 5 MiB a second while the pool stood at its limit. Effort is now counted in blocks, so
  small orders run several at once, and there is next to no pause between rounds when it is behind.
  I changed the size of the logs in the same step, so I have no clean figure for the gain.
- In a pool of under 2 GiB a node, the cleaner's reserve is more than 3% (12.5% up to 512 MiB). At
  384 MiB a node and live data near 80%, it copied about three bytes for each one destaged.

## Do the tests notice?

I broke each of these in turn, and `cleaner_test` failed every time.

| Broken | Caught by, besides or instead of the random test |
|---|---|
| records read before the inventory | `SparesTheSegmentsOfALayerThatIsNewerThanItsCensus` |
| a segment at the floor counts as settled | `SparesWhatAnOwnerMayStillCommit` |
| merges are not followed | `MergesSmallSegmentsAndKeepsTheRecordOfALongLineSmall` |
| a snapshot with children does not count as a reader | `DropsWhatEveryCloneHides…`, `ForetellsWhatEachRemovalFrees` |
| a block is moved without comparing its address | an assertion in the map |
| `deletion_stopped` is ignored when planning | `DeletesNothingOnceDeletionIsStopped` |

## Telling hosts of moved blocks

A host learnt that an image's blocks had moved only by missing them, and then read etcd. With etcd down, its guest
waited, though the move might be hours old. Hosts could poll their chains while the cleaner delays deletion, which is a
steady load on etcd and a delay when the pool is fullest. Or nodes could keep forwarding addresses, which teaches them about maps.
Instead the cleaner tells the hosts under a frozen layer before it deletes anything, and once a round about merges. A host reloads
only the disks whose chains are older. One that does not answer in 2 s is passed over, and is no worse off than before.

Removing 10,000 snapshots of a running disk had stopped it for 0.5 s in every 10, and then for 70 to 170 ms in most seconds (`bench/chains.py removal`, on a busy machine).
Each merge changes the chain's oldest layer, so the next read built its view again from 10,000 layers. A disk now builds the last 16 views that it has needed before it switches, for half a second at
most, and reads through the old chain meanwhile. Run side by side with the old program, the longest wait of most seconds was 20 to 48 ms. `millpond slow` puts that in a busy thread of the host.
My reading is that it makes and frees 10,000 links without a rest. A reload that a guest is waiting for builds nothing ahead.

## Measured in 0.2.0

On one 32-core virtual machine, while other work overloaded it: trust the counts and the ratios, and
take the times as upper bounds.

### Space and copying

`bench/cleaning.py churn`: clones of one image overwrite and trim, with 90% of writes on 10% of blocks,
while snapshots come and go. Every read was right, and no write was refused.

| Options | Live data | Pool writes a copy, for each byte destaged | Used ÷ live, after 30 s idle | Empty after the last removal |
|---|---|---|---|---|
| `--workers 16`: 2,000 clones, 50 snapshots, ten times the capacity, in 23 minutes | 78% | 2.45 | 1.08 | 5.0 s |
| `--turns 2 --clones 200 --snapshots 16` | 77% | 2.50 | 1.05 | 2.0 s |
| `--turns 10 --clones 100 --pool-mib 320 --log-mib 32 --fill 55` | 48% | 1.60 | 1.02 | 1.6 s |

The first two rows miss the target of 2. The last two ran on six cores, with the nodes' files in memory.

Afterwards etcd holds only the cluster's own record and those of its nodes, hosts and groups. Removing
2,830 attached clones that have just been written to takes 5 s (`bench/cleaning.py removal --clones 2830`).

`bench/cleaning.py latency` compares storms of 120 desktops with and without cleaning, in turns. On an idle machine,
with 345 to 491 MiB moved in each 10 s storm, write p99 was 2.8, 3.0 and 3.1 ms, against 2.5, 3.3 and 2.7 without.
Read p99 was 1.3 to 1.5 ms, against 1.3. The target is 1.5 times.

### Chains

`bench/chains.py depth`: 4 KiB reads over NBD, one at a time, of the same blocks dealt out among the
layers.

| Depth | Read from a node, p50 | Read from the host's cache, p50 | Cold open and first read |
|---|---|---|---|
| 1 | 367 µs | 166 µs | 54 ms |
| 10 | 368 µs | 172 µs | 43 ms |
| 100 | 368 µs | 170 µs | 56 ms |
| 1,000 | 369 µs | 170 µs | 180 ms |

`bench/chains.py size`: a disk's size does not matter either.

| Size | Open and first read | `snapshot create` |
|---|---|---|
| 1 GiB | 39 ms | 86 ms |
| 16 TiB | 32 ms | 88 ms |
