# Rewritten sectors were thought to count as lost beside a block that is bad in every copy

**Found by.** Reading, during [an earlier fix](rewritten-sectors-still-count-as-lost.md).

**How it showed.** It did not, when it was staged in a clone.

**Why not.** If one of up to 256 blocks under partial writes has no good copy, all do stay under patches. But the audit has since learnt to read
a patch, and names no disk whose patch covers the lost sectors.

**What was tried.** Reading those blocks one by one. The test passed without that too, so it was taken out again.

**Test.** `AbsentPatches.ThatAreLostLeaveNoFaultBesideABlockThatIsBadInEveryCopy`.
