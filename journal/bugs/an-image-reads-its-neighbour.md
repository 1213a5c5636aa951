# A stranger's image could read another VM's image from the same folder

**Found by.** Recorded in [image-files.md](../image-files.md) as what the guard left open.

**How it showed.** A qcow2 whose backing file is `alice.qcow2`, imported beside it, gave its sender's VM Alice's data.

**Cause.** Any image in the same folder was allowed, since nothing tells it from a true backing file.

**Fix.** Since nothing does, the operator says: `--with FILE`. Only a VMDK's extents that bear the descriptor's own real name need
no word, as another VM's would have that VM's descriptor in its place. The rules about hidden files and what looks like an image
are gone.

**Cost.** A script that imports an overlay, or a qcow2 with a data file, must add `--with` or `--trust`. The refusal names the
file.

**Test.** `tests/cluster/test_image_files.py`: `test_an_image_does_not_read_its_neighbours`.

**Tried, or set aside.** Asking for `--trust` would have needed no new option, but would push everyone with an overlay to the
setting that reads any file. Owners and times of files prove nothing in a folder of downloads.
