# Boot reads stay on the host

## The problem

A real desktop reads 470 MiB to boot, seven times what it writes, and every clone of an image reads the same blocks. A host's
cache was 256 MiB and lost a loop that did not fit, so three boots in turn fetched 471 MiB each. [Fetching ahead](prefetch.md)
needed clones to read in one order, and forgot everything when a node restarted.

Two recorded boots shaped the rest. Each has 7,920 reads of 120,000 blocks, and reads almost no block twice. Those blocks
lie in 1,770 runs.

| Unit of fetching | Bytes fetched for each one needed |
|---|---|
| The exact ranges | 1.00 |
| Aligned 64 KiB | 1.14 |
| Aligned 256 KiB | 1.38 |
| Aligned 1 MiB | 1.89 |

So a bitmap of large units, or plain read-ahead, cannot stay within 1.2 times. The set lists exact ranges, and one request
carries many.

## What is an image

A desktop's own data must stay off hosts' disks, and a clone of a desktop's snapshot looks like any other clone.

| Option | |
|---|---|
| Any snapshot that has a clone | No: a restored desktop would be one |
| The `clone` command counts | Not built. It misses every cluster that exists already |
| Hosts add their clones to a record until it has three | Not built. Three restores on different days would count, and thousands of records would be listed by every host |
| A host asks a manager, which counts the clones that exist | Built. It also means that no record appears until some manager can erase it |

Nothing that a guest reads is written through to the file. One background task fills it, and finds blocks by the image's own
chain. So the rule needs no check: a desktop's addresses never come near the file.

Three clones made a desktop's own snapshot an image, and three restores are not many. A patched image may also be the
snapshot of a clone, so such a snapshot cannot be ruled out: it needs eight clones, a figure that I chose and did not measure.

That only moved the fault to eight restores: no count tells the two apart. Requiring `image warm` for every snapshot of a clone would
leave a forgotten patched image with no boot set in a storm. So it is still an image at eight, but `memory_only` until it is warmed.
Whether its disk is a clone now goes by id, where a reused name had misled it. A desktop that is no clone looks like any golden image, and
three clones of its snapshot still make one.

## Learning

The set is disk offsets, not addresses, so it survives cleaning and passes to a patched image. Unchanged blocks keep their
addresses too, so the new image finds them cached.

Each of the first four boots stores its own trail, and every host works the set out. One merged record would have needed a
process to merge it, and could not forget a bad boot. A trail is appended in parts that each add an eighth. Rewriting it whole
every second would have put about 50 MB of history into etcd for each image (arithmetic).

Two of four votes make a block a member. One vote would take in every user's own files, and all four would let one aborted
boot empty the set.

My own test of scans found the weakness of votes. Two clones that were scanned while the image still had room for boots agreed on
the whole disk, and 5.5% of the real set left memory. After the first two, a boot no longer reports more than 4 MiB of
one sequential run. A scan in the order of files would still be counted, up to 2 GiB, until the daily renewal replaces it.

## The first morning

The first version was far worse than the old prefetcher on an ordered storm: on real machines the median read went from 0.6 to 3.3 ms. Counting
hits second by second, with 300 desktops of 15 new images on 10 hosts, one run each:

| | Hits in the last five seconds | Fetched for each distinct byte, with destage's reads |
|---|---|---|
| cb52783 | 67 to 70% | 1.70 |
| With the four changes below, which were not measured apart | 79 to 81% | 1.57 |

- While the leading boot is being reported, its followers believe it alone. They had been waiting for the second.
- One miss moved the cursor, and one read in twenty is a stray. Now it takes two that are near each other.
- The allowance was 4 MiB and 1.5 times what all the image's clones had read. It became 1 MiB and 1.25 times what the furthest has, and is now [earned](earned-fetching.md).
- A step that follows a miss takes no rest.

Most of what still misses is the leaders themselves. In this storm the busiest of an image's 20 clones makes about a sixth of its reads.

## The file

It is a row of 1 MiB chunks, each of one image and with a header that holds the seals' checksums. There is no journal and no order
to keep, because every block is checked as it is read.

etcd's id and revision alone would not make it safe. If every member is put back from a copy while the host is off, the
revision has usually passed the old one again by the time that the host looks. So a chunk also names the random id of its
image's record. That record is made after the layer is frozen, so in any history that has it, a segment's name and a tag give the same bytes.

At first nothing was synced. The simulator's test of bit rot then found no block to damage, since none had ever become durable. A loss of
power would have undone a whole night's fetching. It now syncs when it has finished.

It is written only while the host is quiet, unless memory is too small. On a real host that costs nothing but a few minutes. On
one machine with 60 hosts, it keeps gigabytes of writes off the disk that holds the logs.

A full file keeps what it has. With sets of twice its size, all in use every morning, any rule of recency would evict each set just
before it is needed.

## Results

Single runs of fc76a1c, with [the manual's method](../docs/dev/boot-cache.md#measured):

| Morning | From nodes, of images' bytes read | Fetched, for each distinct byte | Read p99, ms | A boot's wait for I/O, median, s | Wait on the way to the desktop, p99, s |
|---|---|---|---|---|---|
| The first, with nothing warmed | 11% | 1.02 | 1.4 | 1.1 | 2.8 |
| After the hosts have restarted | 0.03% | 0.00 | 1.1 | 1.0 | 1.1 |
| After a patch of 10%, and another restart | 1.4% | 0.12 | 1.1 | 1.1 | 1.2 |

A first morning at 86c1b63, with no boot sets, took 28% of
images' bytes from nodes and fetched each distinct byte 2.51 times. Its read p99 was 3.8 ms, the median boot waited 2.7 s for I/O, and
the p99 of the wait to the desktop was 4.3 s. That commit also lacks destage by reference and shards, so
the waits do not show what this gained alone. The bytes do.

- A restarted morning's read p99 is 1.1 ms, against a target of 1. Almost nothing comes from nodes then, so it is the host's
  own path. I did not profile it. The largest reads are over 1 MiB, and the storm attaches and boots at once, while sets are still
  moving from the file to memory.
- On a first morning the median boot waits 0.41 as long as before, but the slowest wait to the desktop is 0.65. The likely cause is the
  first clone of an image, for which nothing can be fetched ahead.
- My first benchmark of scans proved nothing: the storm's images hold little but what boots read, so scanning them was all hits.
  The scanned clones now have data of their own.

## Hosts fetching from each other

At first I did not build this, for the reasons below. They were weak, and [squads](squads.md) now do it.

By arithmetic, 400 hosts that want one new boot set take 188 GB. Twenty nodes on 10 Gbit/s give that in 8 s, from their caches, and a
host's own pace of 250 MiB/s needs 2 s. An image is spread over all groups, and the copy is chosen for each megabyte, so all nodes share
it. Peers would save seconds of work that is done once, usually the evening before. They would cost a directory of who holds what, and
would take CPU and network from hosts whose guests are running. With three nodes it is 50 s, and might be worth trying.
