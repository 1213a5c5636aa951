# A client that left during its opening held the disk

**Found by** the simulator, once its tunnelled guests were judged like the others.

**How it showed.** A guest behind a proxy gave up while its disk was being fetched, and the disk was then in use for good. By its log, in another seed such an
opening revived a hold that `detach --force` had suspended, and the next guest got EPERM.

**Cause.** The host did not watch a connection during its opening. It answered nobody, saw a hang-up, and behind a proxy that keeps a hold.

**Fix.** The handshake watches for the end of the stream, and drops an export that nobody waits for. A hold that the opening found suspended is
suspended again. Waiting for `POLLHUP` would miss a TCP client's FIN.

**Cost.** A client that shuts its side after `GO`, with no request, gets no answer.

**Test.** Tokens.AClientThatLeavesBeforeItIsAnsweredHoldsNothing and NorDoesItUndoAForcedDetach, in tests/unit/host.
