# An opening of an attachment went on after its client had left

**Found by.** The simulator's first 600 seeds with attachments, by a model. Three failed so.

**How it showed.** A relayed client's second connection waited its 2 s for the first, and was closed meanwhile. The first then said
goodbye. The host opened the attachment for the dead connection, which made it the writer: that ended the name of a VM that was about to
start, and in another seed made a running tool a reader for good. In the third, a VM exited while its opening waited for an earlier
connection's throttled writes, and the disk was "in use" by that process for as long.

**Cause.** The handshake noticed that the client had left only once the opening had returned. That did no harm while opening took nothing from others.

**Fix.** The client's leaving cancels the opening. Commits and the claim of a disk were already safe against that, since a host that stops cancels them too.

**Test.** `OpeningRaces.OneWhoseClientHasLeftDisplacesNobody`, which fails without the fix.
