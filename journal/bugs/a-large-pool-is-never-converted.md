# Older data in a large pool is never encrypted

**Found by.** The simulator, with seed 20159 at bf81484f.

**How it showed.** After an upgrade, 61,440 bytes stayed unencrypted and three nodes unwiped through three idle minutes.

**Cause.** When a pool's segments do not fit in a manager's memory, layers take turns to be open. A scan found a layer's plain blocks, but the layer joined the list of those to convert only in the next round.
With others waiting, it was closed at the end of this one, and its scan forgotten. Each later visit went the same way.

**Fix.** The scan itself puts the layer on the list, so the same round converts it.

**Left.** While guests write, only one order a second converts. A layer that misses its turn then waits for its next visit. How long that makes a busy pool's conversion has not been measured.

**Test.** `Rotation.ALayerIsConvertedInTheVisitThatFindsItsPlainBlocks`.
