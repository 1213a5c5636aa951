# A quiet disk destaged only one batch every minute or two

**Found by.** The simulator, on one seed of 1,000.

**How it showed.** Two idle logs still held plain records three minutes after an upgrade.

**Cause.** When a tail came of age, one batch was destaged, and the rest counted as new.

**Fix.** All of such a tail is destaged.

**Cost.** None.

**Test.** `QuietDisks.ATailOfSeveralBatchesIsDestagedAtOnce`.
