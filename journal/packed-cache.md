# Packed blocks in a host's cache file

## The problem

The file held images in the clear, at 4 KiB a block. It should hold what the nodes hold. But a host fills its file from its memory, after a
storm, and memory has the blocks unpacked.

| Option | |
|---|---|
| Fetch them again when quiet | Doubles what a cold host asks of the nodes, and what a squad does |
| Keep the packed bytes too, until they are stored | That is after the storm, so a whole boot set would be in memory twice |
| Write the file as blocks arrive | Writes in the storm, which the [boot cache](boot-cache.md) avoids on purpose |
| Pack them again, on workers | Chosen. Only this one was built |

A host with no clone of the image fills its file first, and its memory from that, so `image warm` packs nothing. A squad's member keeps the last blocks
that it gave, or it would pack them for each of fifteen others.

## Plain blocks

My first plan kept an unconverted image plain, and erased such chunks whenever the cleaner moved the image. Conversion moves it many times, and every host
would have fetched the rest again each time. Now the host packs those too, and erases plain chunks once, when the cluster begins to encrypt.

Such a block may be under a key that its reader lacks. A read then goes to a node while the key is fetched, so none waits for a manager.

## The chunk

Chunks and headers lie where they did, so the old version's are found and erased like damaged ones. A header of 4 KiB has no room for the size and the checksum of 1,024 blocks,
so each checksum lies before its block. Sizes are unknown until blocks arrive: a chunk is filled in rounds, each of as many blocks as are sure to fit, so
nothing is fetched in vain. Up to 6% of it stays empty.

## Measured

An image of 256 MiB: 64 MiB each of tar files of Debian's `/usr/bin`, libraries, `/usr/share` and Python. One host warms all of it, restarts, and reads it from
the file in requests of 32 KiB. One run each, in memory, on a shared machine; the first row was run twice.

| | File | Warming | Host's CPU for that | Host's CPU for the reading |
|---|---|---|---|---|
| 0.7.0 | 257 MiB | 1.45 s | 0.33, 0.38 s | 0.97, 1.41 s |
| The nodes have it in LZ4, as a guest wrote it (7c41b21) | 151 MiB | 1.44 s | 0.23 s | 1.18 s |
| The nodes have it plain, and the host packs it with zstd (dfffd3f) | 122 MiB | 6.3 s | 2.94 s | 1.91 s |

So the file holds 1.7 or 2.1 times as much, and packing a block again costs about 40 µs.
