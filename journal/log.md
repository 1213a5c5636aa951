# The node's log

The format is in [docs/dev/formats/log.md](../docs/dev/formats/log.md). This is how it came to be so.

## Closing a chunk

A summary written by itself is one more synchronous write for each chunk. By arithmetic, at 50,000
appends a second a 4 MiB chunk closes every 20 ms, so about one append in 40 would wait an extra
0.5 ms: inside the p99. Writing it beside the next chunk's first batch would leave two
chunks open at a crash. So the summary shares the write of the chunk's last
batch. The price is that it can land while that batch does not, which is why the newest chunk is
always scanned and its summary rewritten. Neither alternative was built.

## Torn or damaged

Calling a torn write damage is not harmless: after a power cut both nodes of a pair could say it,
and the disk would stay down. Two cases needed the format's help. Reopening a chunk can wreck its
old contents before any new header lands, so a chunk's last batch names the next one. And a torn
superblock looks like somebody else's data, so the first copy goes where the test for a blank device
does not look. The test cuts the power or kills the node 1,500 times at random moments, and 540 more
times during recovery, and requires no loss and no `damaged`. Another flips bits in each block in
turn, and requires every loss to be admitted.

A restart goes on in the open chunk. Closing it would be simpler, but each restart would then use a
chunk, and a crash while copying forward could take the last one.

## What went wrong

- **A new log was taken for a wiped one.** A blank log counted as damaged until the metadata had
  been clear for 10 s, and the all-clear was stored only with the next batch. A cluster that was
  killed when young came back with its disks down. The cluster simulator hit it in about one seed in
  ten. Now a node that was never registered clears the flag before it registers, the all-clear gets
  a batch of its own, and the wait is 1 s.
- **A full log waited on itself.** With an 8 MiB log and a deep import, records behind a refused one
  filled the log, and none could be acknowledged or released. I had foreseen the gap and let any
  record below the highest one held use the reserve; the later records used it up first. Now only a
  record that directly follows its own mark may, since that one can be released once it is stored.
  The same import then finished.
- **Copies were copied again.** Emptying one chunk at a time put the copies among fresh writes, and
  the chunk that they landed in was soon the emptiest. A stuck disk's 400 records were copied 1,619
  times while 80 MB went through a 16 MiB log. Copying in bursts, from 65% pinned down to 45%,
  brought that under 800, which the test now requires.

## The index

Entries are 40 bytes, in a B-tree for each disk and epoch: about 1% of a log of 4 KiB records. They
hold all that a header does, so a takeover's survey reads nothing from the device.

## When to ask for a destage

Asking the owners of the oldest chunk would ask nearly every disk at once, since all disks share
every chunk. Each disk instead has its own distance behind the head, from a hash of its id. It is
the same on every node: with independent draws, the earliest of three would decide, and batches
would shrink. With 400 disks writing at random, the number asked stays between 200 and 300 in each
quarter of the log.

That counted disks, and hid a wave in bytes. When all disks begin together, those asked at 60% have
2.4 times the data of those asked at 25%, and the early ones come round again meanwhile. By arithmetic
destage peaks at about twice the intake, and in a storm that first wave is what the guests meet.

Since ce19daa the log keeps its live records at 22% of its size, and asks the oldest disks for whatever
exceeds that. Destage then equals the intake from the first request. Nodes need not agree, since a
disk that one node asks also relieves the others. The first disks are asked at an age of 22% and the
last at e times that, 60%; afterwards all at 44%. With 400 disks in step, every stretch of a test
releases within 10% of what it takes in. Its effect on p99 was not measured apart from other changes.

## Speed

240 disks on 8 hosts, at depth 4, wrote 298,000 blocks in 6 s to three nodes on one virtual disk:
about 33,000 appends a second on each. The three log threads used 4.1 s of CPU in all, or 7 µs an
append, and wrote 1.11 bytes for each byte of the two copies. The machine's load average was 84 on
32 cores, so the rate and the latencies say little.

Offered 84,000 writes a second, or 56,000 appends on each node, three 1 GiB logs took 82,000 to
83,000 for two or three seconds. Then, about when the logs were two thirds full, the rate fell to
30,000 to 40,000 and recovered to between 64,000 and 74,000. Logs and pools shared one disk with other
work, and I have not found out whether that disk or an early start of throttling was the cause.
Asking for destages by 50% of the log instead of 60%, and throttling later, did not help in one run
(45,000 to 51,000 after the fall), and made the first wave of destages less even: 388 and then 192
disks in successive quarters of the log. Both were taken back.
