# A frame that takes four seconds to arrive counts as silence

**Found by** an independent test of slow links, by a model.

**How it showed.** A migration's destination read 32 MiB over 50 Mbit/s, and never got it.

**Cause.** Only a frame's header was a sign of life, and the pong waited behind the body. So a connection on which bytes were arriving was closed.

**Fix.** A stream says how much it has buffered, and a body that has grown since the last look is a sign of life. Only calls that have waited a
second look, so a quick answer costs nothing more than a note of its time.

**A mistake in the test.** It failed after the fix too, since the simulated link delivered the whole answer as one packet. It needs the shallow link.

**Test.** `RpcTest.WaitsForAnAnswerThatIsStillArriving`.
