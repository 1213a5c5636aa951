# A standby that had lost blocks was promoted

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The second site's metadata went back. Later points were laid over the damaged one, `promote` exited 0, and reads gave EIO.

**Cause.** The follower chose its base by the snapshots that were there, and never asked which had lost blocks.

**Fix.** It asks at each pass, takes none of those for a base, and so fetches the point anew. The damaged snapshot stays until the new one is whole. `promote` first waits until the managers have read the maps.

**Cost.** A full transfer of that disk. The new snapshot's name gets a part of its identity. `promote` is refused if it is not known within two minutes whether data was lost.

**What remains.** A loss that nobody has found yet is not mended. `promote DISK` and `--as-is` take a standby as it is.

**Test.** `test_a_standby_that_has_lost_blocks_is_mended_before_it_is_promoted`.
