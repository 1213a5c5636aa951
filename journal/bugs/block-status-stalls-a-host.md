# Block status made exports take hours, and could freeze a host

**Found by.** Two independent tests, of races and of clients, by a model.

**How it showed.** The export of a 1 GiB disk with 100,000 scattered blocks was at 0% after 90 s. With 256 requests in flight a
host fell silent for seconds, and lost its disks.

**Cause.** Each request worked out every extent of a GiB, without a rest. QEMU takes the first run and asks again.

**Fix.** A request looks through windows of 1 to 8 MiB, rests between them, and stops after 64 extents, or 4,096 while they are
all one run. A dirty bitmap looks far only while it finds little. That alone left the export at 28 s, where reading the disk took
6.6 s: QEMU makes two round trips for each of 120,000 runs. So where runs abound, a client that asks for one is given data through
holes under 64 KiB. The export then took 3.9 s, and reading 3.8 s, on a busy machine. Beside 256 requests, another guest waited
0.01 s.

**Cost.** Answers are shorter. `qemu-img map` shows the short holes of a scattered disk as data. A client that asks for all runs
still gets them exactly. An empty GiB takes 130 look-ups in place of one.

**Test.** `tests/cluster/test_neighbours.py`: `test_block_status_of_a_scattered_disk_comes_in_short_answers`.

**What else was tried.** A semaphore for the host would have been held while a page of a map is out of reach. Windows that double
without bound meet a dense half after an empty one.
