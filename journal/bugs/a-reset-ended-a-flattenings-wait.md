# A reset ended a flattening's wait

**Found by** an independent test of [the wait](a-flattenings-source-went-while-hosts-still-read-it.md), by a model.

**How it showed.** A flattening waited for a desktop's host, which reached no manager. The snapshot under that desktop was removed, the flattened disk was reset to another image, and the first image was removed.
The desktop's reads then stopped until the link was mended.

**Cause.** The flattening waited only if a frozen layer that the disk still had lay on the copy. The reset left the moved layer to the desktop alone.

**Fix.** It always waits for a round of the cleaner, whose census has all of the copy's children. The test for frozen layers is gone.

| Option | |
|---|---|
| Also wait if the disk has left the copy | It misses a disk whose writable layer lies on the copy, beside a removed snapshot's |
| Record that a frozen layer has been moved | A new field, which only saves that round |

**Cost.** A disk without snapshots now ends its flattening one round later too: on a loaded machine, 3.4 s for a clone of 1 MiB where it took 0.8 s.
Each also takes a second turn, so 40 such clones took 21 s and not 10 s.

**Test.** `FlattenUnderAClone.KeepsItThoughTheDiskLeavesTheMovedLayerMeanwhile`.
