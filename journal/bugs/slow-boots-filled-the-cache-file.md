# Slow boots filled the cache file with chunks that were nearly empty

With its drive saturated, `test_a_warmed_host_boots_without_the_nodes_after_a_restart` failed 4 times in 51: the host that had learnt a boot set of 16 MiB called its 64 MiB file full. That was known issue 51.

The drive was not the cause. It only made the boots slow. Below 300 reads a second a host counts as quiet, and stores what has been read at once, a few blocks at a time. Each such chunk takes a place of 1 MiB.
When its blocks later join the set it becomes favoured, and nothing may push it out. One desktop that boots slowly on an idle host is enough.

| Option | |
|---|---|
| Store nothing while a boot goes on | A set also grows between boots, and files that are already sparse would stay so |
| Append to a chunk | Its header is written first, so a crash would spoil blocks that were safe |
| **Once the file is full, drop chunks of under 128 blocks, and store the sets again** | Chosen. It costs nothing until then |

That must end. So an image's chunks go only if it has two sparse ones, and a step that has begun a chunk now fills it, however many ranges it must look at. A pass then leaves one sparse chunk at most.

| The real test, with a pause after each read of the first two boots | Before | After |
|---|---|---|
| 4 ms; 12 ms | 6 of 6 pass | 6 of 6 |
| 30 ms | 0 of 3: the file is full | 3 of 3 |

`Images.SlowBootsDoNotFillTheFileWithChunksThatAreNearlyEmpty` stages it in the simulator. The runs with a saturated drive were not repeated.

## The test had a race of its own

With those pauses it first failed 7 times in 9 even after the fix, in another way: the cold host held all that it wanted, and wanted up to 1.6 MiB less. Its fixture waits until the host of the boots knows the whole set.
But that host believes the first boot, and others wait for the second, whose last part is reported a quarter of a second later for each part before it. The test now asks again until both hosts want the whole set, and then asserts what it did.
