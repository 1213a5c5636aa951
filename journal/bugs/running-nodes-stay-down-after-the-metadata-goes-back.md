# Nodes that ran on stayed down after the metadata went back

**Found by.** An independent test of the fixes to restores, by a model.

**How it showed.** Nodes that had restarted since the copy was made were listed as down for good, and writes waited.

**Cause.** The old record named an earlier boot, and a drive registered only once.

**Fix.** After a leap, a drive registers again unless its record names this boot.

**Cost.** None.

**Test.** `PutBackMetadata.ListsNodesThatHaveRestartedSinceAndRunOn`.
