# Adding a much larger node made a third-full pool refuse every write

Found by an independent test of the core on real processes, by a model: a node of 64G beside three of 256M.

**Cause.** Free room counted only what other failure domains can partner, but the margin and the zeroings' reserve were parts of every node's whole size.

**Fix.** All of them, and the capacity, go through one function, `pool::placeable`. Nothing changes unless one domain outweighs its partners. No cost.

**Test.** `RoomTest.ALargeNodeAddsRoomToSmallOnes`.
