# Restore points in a bucket

Off-site copies were diff files that the operator had to chain. No old one could go without a new full backup.
A bucket must instead take differences for ever, and free the room of old points. Hosts of two sites write to it, and anyone with the recovery key may expire points, with no cluster to take turns through.
formats/bucket.md has the result. A model designed and tested it.

## The format

Only the last was built. The others were judged by arithmetic.

| Option | Against it |
|---|---|
| Chunks named by their content | With chunks of 1 MiB, five scattered blocks cost 5 MiB, and the host must read their neighbours. With small chunks it needs an index of all of them |
| A copied-on-write tree for each point | A backup must read its base's tree, and so have the image's key. Each scattered change writes a leaf |
| Layers, merged when points are removed | A restore reads the whole chain's extents, and a merge rewrites the list of the oldest layer |

A layer's writer reads nothing of its base but whether it is there. A clone with 20 KiB costs five requests, two of them puts, since its data lies in the layer's object.

## Pruning without a lock

A lock with a time limit was the first idea. A holder that is paused past the limit can then store a merged layer which names packs that its successor has deleted. And a killed command would block the next until the limit.
Rounds need no clock: a later one always wins, and a merged layer counts only if its round committed. The price is a server that honours `If-None-Match`.

Two things were wrong on paper, and changed before the tests ran:

- A second writer of one backup could pause, wake after the point had been finished, removed and pruned, and store its record again. Checking afterwards left a moment in which the point looked whole. Now a resumed backup's tombstone stays for good.
- An empty object as the tombstone would have turned a record that was cut to nothing into a removal. It has a text, which pruning reads before it deletes.

One assumption about time remains: no put of a record is repeated more than an hour after that point was removed. It would bring back a record whose layer is missing, which `verify` names.

`BucketRaces` runs backups, restores, removals and prunings on threads, and a seed picks whose requests go next, who crashes and what arrives late. A call's own threads still race, so a seed does not replay exactly.
3,000 seeds found nothing. Of eleven rules that were then broken on purpose, the test for two prunings missed both of its own. Two prunings with the same keys merge alike, so the later one hid the earlier's harm. The test that catches them gives one of the two no key.

## Speed

`bucket_bench`, and MinIO with its files in memory, shared ten cores of a busy machine. Times are the range of the runs (two to four); requests and bytes did not vary. The data compresses to three quarters, and a restore's bytes are thrown away.

| | Time | Requests |
|---|---|---|
| The server: put 2 GiB in objects of 8 MiB | 1.1 to 1.4 s | 256 |
| Back up 2 GiB of a disk of 1 TiB | 2.0 to 2.6 s | 266 |
| The server: get them | 0.35 to 0.59 s | 256 |
| Restore that disk | 0.52 to 0.80 s | 262 |
| Back up 20 MiB of scattered blocks on it | 0.08 to 0.09 s | 15 |
| The server: put 2,000 of 10 KiB | 0.21 to 0.37 s | 2,000 |
| Back up 2,000 clones with 20 KiB each | 0.7 to 1.2 s | 10,003 |
| Restore their differences | 0.9 to 1.3 s, and once 3.9 | 4,006 |

The large backup takes 11 to 14 s of CPU, against 3 for the plain puts. In a profile of the daily points below, zstd had 61%.

### After 200 points

A disk of 1 GiB has 1% written at random places each day. Its first point restores in 0.24 to 0.35 s, with 134 requests and 773 MiB.

| Reader | Writes of 256 KiB | Writes of 4 KiB |
|---|---|---|
| Windows of 64 MiB, with one range of each pack | 1.4 s, 4,441 requests, 1,233 MiB | 2.2 s, 7,122, 2,381 MiB |
| Each pack's index is fetched once | 1.1 s, 2,875, 1,202 MiB | 2.0 s, 4,172, 2,380 MiB |
| Unused parts over 512 KiB are skipped | 1.3 s, 3,161, 863 MiB | 2.5 s, 4,174, 2,380 MiB |
| After the 200 older points are pruned | 0.65 s, 1,365, 775 MiB | 1.1 s, 1,655, 826 MiB |

The aim was a restore not much slower than after one point. With nothing else in the way, it is four to seven times slower.
Over a link that is the limit, the bytes count: 1.1 and 3.1 times. Evenly scattered 4 KiB writes are the worst case, since some of nearly every frame still shows, so all that is stored is fetched.
Skipping gained no time on loopback, and stays for its bytes.

Pruning the 200 took 5.4 and 14.9 s on two threads. With eight, and the indexes kept, it takes 1.8 and 5.4 s.
Not measured: a distant server, and a merge into a disk that has a whole tebibyte of data, whose layer names 131,072 packs.
