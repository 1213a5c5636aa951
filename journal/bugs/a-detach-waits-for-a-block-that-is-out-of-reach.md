# A detach waited without end for a block whose only good copy was away

**Found by** a model that tested an earlier fix. A block was rotten, its partner node was down, and the guest had written a part of it. `disk detach` had not answered after 40 s.

**Cause.** Only a destage that had failed counted as an obstacle. This one waited for the block, as reads do, and so never failed.

**Fix.** A batch that has waited 10 s for what lies under its partial blocks is an obstacle too. The detach then says why, 15 s after it began. The batch goes on waiting.

**What remains.** From reading only: `status` does not name this obstacle, and a wait for a page of the map is not counted as one.

**Test.** `HeldUp.ADetachFailsWhileABlockIsRottenAndItsOtherCopyIsAway`, which got no answer in 20 s before.
