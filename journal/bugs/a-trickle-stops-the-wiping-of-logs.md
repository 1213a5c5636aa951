# A trickle of writes stopped the wiping of logs

**Found by.** An independent test of upgrades, by a model.

**How it showed.** With four small writes a second, most of a log's old plain text was still there after ten minutes.

**Cause.** The wiper acted only after 500 ms with no append.

**Fix.** It goes on under load, and rests 30 times as long as it writes. It waits while the log is over half full, since the guests then
wipe it themselves.

**Cost.** Until the wiping ends, an append may wait for the write of one chunk.

**Tests.** `Wiping.EndsUnderATrickleOfWrites`.

**Tried or rejected.** Zeroing free chunks where they lie, which no append would wait for. It needs four ordered writes for each, so that a
crash leaves neither damage nor a false summary.
