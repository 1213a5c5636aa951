# Rewritten sectors still counted as lost, beside a block that was bad in every copy

**Found by.** Reading, during [an earlier fix](rewritten-sectors-still-count-as-lost.md).

**How it showed.** Every byte read right, and `check` went on saying "has lost data".

**Cause.** Destage reads what lies under up to 256 partial writes at once. If one of those blocks had no good copy, all stayed under patches.

**Fix.** After such a failure it reads them one by one.

**Cost.** Up to 256 small reads, eight at a time.

**Test.** `AbsentPatches.ThatAreLostAreMendedBesideABlockThatIsBadInEveryCopy`.
