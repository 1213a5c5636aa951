# Importing Ceph's streams

`rbd export` flattens a clone and drops its snapshots. With `--base` the clone came back, but the snapshots did not, and the VM had to stop for the whole copy.

| Option | Why |
|---|---|
| Teach `disk import-diff`, which reads in one pass | It would need its own unpacking and `--sha256`. And its records are whole sectors, where Ceph's have any alignment |
| Lay the stream out as a raw file, and import that | Twice the scratch room, and it cannot express changes |
| **Index the stream, and patch a staged clone** | Chosen. A cut stream is refused before a disk is made, and whole images and changes share one path |

Each touched block is read, patched and compared. That handles alignment, and keeps a clone a clone: `rbd export-diff` of a clone's first snapshot includes all of its parent.
It costs a read of what is written. A whole image is a patch whose gaps are zeros, and zeros over holes are skipped.

**What cannot be checked.** A stream names its base only by a snapshot's name, so the changes of another image with a snapshot of that name are taken. Ceph's own `import-diff` has the same gap.
Changes that lead to no snapshot are committed with one, which is then removed. A command that is killed between the two leaves that snapshot.

The test runs Debian's Ceph 16, with one OSD in memory, in 7 s. Large streams were not timed.
