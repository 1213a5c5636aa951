# A detach waited without end for a block whose only good copy was away

**Found by** a model that tested an earlier fix. A block was rotten, its partner node was down, and the guest had written a part of it. `disk detach` had not answered after 40 s.

**Cause.** Only a destage that had failed counted as an obstacle. This one waited for the block, as reads do, and so never failed.

**Fix.** A batch that has waited 10 s for what lies under its partial blocks is an obstacle too. The detach then says why, 15 s after it began. The batch goes on waiting.

`status` did not name this obstacle, since one was recorded only after a failure. The destager now looks every 2.5 s while a batch is under way, and records it. Opening a snapshot that waits for the batch
then fails with the cause, as for other obstacles.

**What remains.** From reading only: a wait for a page of the map is not counted as one.

**Test.** `HeldUp.ADetachFailsWhileABlockIsRottenAndItsOtherCopyIsAway`, which got no answer in 20 s before.
