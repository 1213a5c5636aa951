# Destage by reference

## The problem

Every guest byte crossed the network four times and reached the drives 4.3 times, at the peak of the storm. The floor
showed that this, and not tuning, kept 1,800 desktops out of reach: with the second write even it had a p99 of 7 to
30 ms there, and without it 3 to 5. The nodes that logged a record already hold its bytes durably.

## What was built, and where it left the first design

The first design had a log format with a checksum for each block, tables kept in memory, places that name a log and a
generation, and reads that hold on to their source. None of the four turned out to be needed.

**No checksum for each block in the log.** A CRC is linear. The host sends a checksum for each block that a record
touches, and the node joins them and compares the result with the record's one checksum, which the log already had. A
seal is a CRC of an identity and then the data, so it too can be made from the block's checksum. The node therefore
seals blocks that it never reads, and the seals vouch for the bytes as they left the guest. The write path gained
nothing to do. A join costs one CRC of 4 KiB of zeros.

I first meant to send running checksums, of which the last is the record's. That proves nothing: any values pass,
as long as the last is right.

**The host takes block checksums at destage, not on arrival.** Joined, they must give the checksum that was taken on
arrival, which is as strong, needs no memory in the tail, and works for a tail that a takeover inherited. It also
closed a real hole. A bit that flipped in the tail used to get a valid seal on both copies. It is now noticed, by
destage and by reads, and the record is fetched from the log.

**A scattered segment is an ordinary segment of the store**, whose stored bytes are a table and the blocks that were
attached. Settling is then the store's existing way of mending: add it again with a higher serial, then drop the old
one. Crashes in the middle of that were already tested. Tables are read like any segment's seals, when needed, so only
the pins are in memory.

**A pin is a hash, not a place.** With a log's id and a chunk's generation, one case stayed open: an old log is put
back and runs on, so its generations are used again with other contents, and then a pool from the abandoned future is
put back. A pin is now a hash of the secret, the generation, and the name and place of the last record that the segment
needs in the chunk. A start finds it only by reading that very record. Wiped, old, cut short and reused logs are all one
case, and dropping a hollow table need not even be durable, since the next start would miss the same pin.

**Reads hold nothing.** A shard may read from a chunk that has just been reused. The seal then fails, and it asks the
store again.

**Pinned chunks are not part of the log.** My first plan counted them as fill, and settled under pressure. That gave a
cycle: a stuck disk's records in pinned chunks cannot be copied forward to any gain, a full log needs settling, and
settling needs a healthy pool. Taking pinned chunks out of both the fill and the room removed all of it. The reclaimer,
the compactor and the governor see a smaller log, and are unchanged. The log lends only while at most two thirds of it
is in use, so that smaller log is never under a third.

## When to settle

The design said: when the drive has time to spare, or the log is filling. The second half is wrong. A disk's blocks lie
among those of 1,800 others, so settling is random reads of about 5 KB, and then the same write that a destage by value
makes. A full log that settles does more work than one that never lent. So a log that is filling stops lending, hosts
send values, and the cluster does what it did before. Settling waits until the log takes under 4 MiB/s, or the segment is
15 minutes old. This was decided by that arithmetic; settling under pressure was [built later](settling-under-pressure.md).

Reading the log in order would not help. The oldest 64 MiB of segments cover a few percent of a stretch of gigabytes.

## Stopping

Before, one could detach every disk, stop the cluster and delete all its logs. That now lost what had not settled, and
`status` said `ok`. So a node settles when it is told to stop, for up to a minute while it makes progress. It gives up after
a quarter of a second if its log is busy, so a rolling restart under load is no slower. The usual measure of a quiet log
would not do: it takes seconds to forget a load that ended when the hosts stopped.

A node also reports the segments that it dropped as hollow. My first idea was to call one lost if no partner has it, but
so it looks when it was deleted while the node was down. Health is degraded only if as many nodes as there are copies have
dropped the same one. The list is kept in memory, and a check clears it, since the check names the disks.

## Where the data goes

At 132 nodes only one pair in eight was a group. The deal of logs now picks a host's second log among the first one's
partners, which keeps the busiest log within one host of its share, as before.

An image must be spread, so at first only clones went by reference. Then I saw that the two questions are separate: where
a segment goes, and whether a node that gets it has logged it. Any disk now names the copies that fall on its logs. On three
nodes that is two in three, and on a hundred almost none, where the pools are not the limit anyway.

## Figures

[performance.md](../docs/performance.md) has the present ones. These are single runs; latencies are write p50 / p99 in ms.

**It does what it was built for.** In the synthetic storm, drive bytes for each guest byte fell from 4.2 to 2.5, and network
bytes from 4.1 to 2.4. On nine real machines, 600 desktops went from 7.9 / 299 to 6.7 / 45, though shards and the
cache were in that commit too. With settling the drives take more than before, 4.6 against 4.3.

**On one machine it did not buy the p99 that the floor promised.** At 900 desktops, in turns with `before-redesign`, p99 was 114, 50
and 9.5 against 14, 19 and 11. With logs that wrap four times, so that it mostly goes by value, it was 11. On another machine, whose disk
was slower that hour, the order was the opposite: `before-redesign` fell three seconds behind, small logs gave 23 to 44
in each second after the first, and large ones 6 to 33. I suspect the hypervisor's cache, in which a log of 448 MiB stays and one of 4 GiB does not. The floor with
logs of 2 GB instead of 512 MiB gave 7.8 and 24 at 1,800, against its usual 4, but those minutes were noisy, so this is not proved.

**Against putting destage off.** With logs of 7 GiB, 1,800 desktops ran for seven seconds before any log asked for a destage,
at 3.6–7.2 / 24–33 in each second after the first. So putting it off does not reach 5 ms here either. Once destage began, the storm
fell behind within two seconds. At 1,200 the seconds before it had 5.2 to 12, and those after 7.8 to 24. Putting it off is the quicker
while it lasts, and a large log gives that by itself; but a host's memory holds half a minute of tails, and a storm lasts ten.

A short benchmark overstates destage. Its logs are small, so each disk is destaged every few seconds, where a real log would leave that to the
host, every half minute.

**Wrong guesses about the rest.**

| Guess | Trial | Result |
|---|---|---|
| The hypervisor keeps zeros sparse, so a log's first use is slow | Logs pre-written with noise, at 1,350 | 8.6 / 50, against 7.3 / 45 |
| Overlapping batches cost flushes | At most one in flight gave 2.6 / 15 at 1,350, in a quiet minute. Then 1, 2 and 8 in turns, each second, at 1,200 | Median p99 of the seconds 7.8, 11.6 and 10.9, each varying threefold. Left at 8 |
| etcd's syncs for snapshots and clones | None of either, with two batches in flight, at 1,350 | 4.4 / 26 |

One guess was right, and came from a profile: 36% of the hosts' CPU was the first touch of their caches' memory. Committing it at the
start took them from 88 µs a request to 61–73 on 8 cores.

**Second tries.** On many machines most writes by reference needed one, since a hedged record is missing from a first choice's log. The
tail now [keeps who was sent each record](congestion.md#full-links-at-the-nodes). Sequential writes measured 498 MiB/s
before non-clones used references, and 175 at the end, on a noisy machine. That looked like a regression, but 2 GiB from fio on another machine, in turns, gave 301 and 366 MiB/s
against 271 and 260 for `before-redesign`. Most of a slow write's time there was the host's own pacing.

## Left for later

- **Extents of sectors in the map.** Partial blocks were still completed at destage, sent, and written twice. That is why
  the synthetic storm wrote more bytes in all than before. [partial-blocks.md](partial-blocks.md) has what came of it.
- **Large writes straight to segments, with a pointer in the log.** A segment of a term that has ended is garbage
  unless a map names it, so a takeover would race the sweep for acknowledged data. [large-writes.md](large-writes.md) has the answer.

## A block with no good copy

A guest that wrote 512 bytes of such a block wedged its disk: destage could never complete the block. Storing zeros for
the rest would be a wrong answer, and storing nothing would lose the write. The block's tag has spare bits, and eight now
mark lost sectors. Every ordinary reader compares the tag with the map's, and so refuses the block, older programs included.
Only a read that has failed, and covers part of a block, takes the slow way that understands them. Destage tries for five
seconds before it gives a block up, since two drives that fail reads for a moment look the same.
