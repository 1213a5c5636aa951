# One manager with a fast clock emptied the trash

**Found by.** Reading the trash against the promise that clocks need not agree, by a model.

**Cause.** An entry held the date of its end, and whichever manager swept it compared that with its own.

**Fix.** It holds the seconds that are left. Each manager counts from when it first saw them, by its monotonic clock, and one stores the count after each hundredth of it: at least a minute, and at most an hour.
So the count is never too low. The entry's revision no longer says when it was made, so it has a field for that.

**Not chosen.** A count only in memory: managers that restart weekly would never end a month. One clock for the whole trash, in a record: a new entry would be charged with that record's lag.

**Test.** `Lifecycle.TheTrashKeepsADiskForItsTimeWhateverTheClockShows`.
