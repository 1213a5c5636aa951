# A dirty bitmap could belong to another snapshot than its export

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** The snapshot was made again between a client's choice of the bitmap and its opening. A changed block
was called clean.

**Cause.** Each was opened by name, and only the names were compared.

**Fix.** The bitmap carries its snapshot's layer, and the opening is refused if the export has another.

**Cost.** None.

**Test.** `tests/cluster/test_holds.py`: `test_a_bitmap_is_never_of_another_snapshot`.
