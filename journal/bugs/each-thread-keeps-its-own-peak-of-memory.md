# Each of a host's threads kept its own peak of memory

**Found by** two independent tests, of packing and of a host's loops, by models.

**How it showed.** With eight busy disks, a host with 512 MiB of `memory` reached 724 to 780 MiB.

**Cause.** glibc gives threads heaps of their own, and one cannot use what another has freed. The budget counts only what is in use. Since 0.8.0 buffers come from every loop, and from each loop's workers.

**Fix.** A host has one heap (`M_ARENA_MAX`). The same load peaks at 365 MiB. What a loop keeps outside the setting now has a figure in the manual.

**Cost.** Threads share the allocator's lock for what their spares do not cover: buffers over 64 KiB, above all. It was not timed here.

**What it bred.** The cache's slabs came from a worker's heap before. Now they used up the heap that `commit_memory` had touched for a storm, and `dev up` waited two minutes for memory that never came.
A run of `make run` showed it. Slabs now have pages of their own: `test_a_host_commits_its_heap_beside_its_cache`.

**Test.** `test_what_one_loop_has_freed_serves_the_next` has twelve loops write in turn, with a setting of 256 MiB. The peak was 657 MiB without the fix, and 107 with it.
