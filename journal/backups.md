# Diffs and backups

Only the design described here was built.

## What changed

A diff is the union of the entries of the layers that two chains do not share. Comparing addresses was
rejected, because it reads both whole maps and the cleaner changes addresses. Comparing layers' ids
survives the cleaner, which never merges across a name or a fork.

`export-diff` asks for the bitmap on a connection of its own. With `base:allocation` beside it, every
question would read the maps of the whole chain, and the cost would follow the disk's contents.

## Knowing the base

| Option | Verdict |
|---|---|
| Its name | Names are reused, and a diff on the wrong base gives a corrupt disk with no error |
| A digest of its contents | It would also recognise a base that came from an image file, but both ends would read the whole disk for every diff |
| A random identity that a backup carries along | Chosen. It costs nothing, and a series must start with a full backup in the same format |

## Importing

Verifying the file and then writing it to the disk would read it twice, which a pipe cannot do, and a
crash would leave half. So it is written to a clone, whose layer becomes the snapshot in one commit.
