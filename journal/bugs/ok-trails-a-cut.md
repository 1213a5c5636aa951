# `status` said `ok` for seconds after a host was cut from a node

**Found by.** A recorded limit, which an independent test by a model turned into a script.

**How it showed.** With one of three nodes out of the only host's reach, no node was to spare, but `status` said `ok` for about 4 s.

**Cause.** A host calls a node unreachable only after 2.5 s and two failed calls, and said nothing before that.

**Fix.** A host reports an answer as overdue once it has missed one round of calls. `status` then waits, for up to 4 s, until that answer comes or is given up.

That left 0.8 s for a cut, and 6 s for a frozen drive. So a report that would say `ok` now holds a trial first: every log and pool writes and reads a block,
and every host calls the nodes that it watches. If any of that fails the report is made again, and is at best `degraded`.

**Cost.** Each `status` that says `ok` costs every log and pool one small write, and every host a round of calls. It takes about 4 s just after a fault.
A node whose ports the manager cannot reach makes health `degraded`.

**Test.** `tests/unit/host/health_test.cc`: `IsNotOkASecondAfterAHostIsCutFromANode`, `IsNotOkTheMomentThatAHostIsCutFromANode` and
`IsNotOkTheMomentThatADriveHangsOrFails`.

**A host that the manager cannot call** was still judged by its heartbeats. It can be given no disk either, so that now makes health `degraded`: `IsNotOkJustAfterACutOfAHostThatTheManagerCannotCall`.

**Over eight nodes.** A host tried only the nodes that it watches, so a cut from another went unseen for good. It now tries all that are up: two calls from each host to each node for a `status` that says `ok`, not measured at scale.
Each call fills a frame, so that a wrong MTU shows: 20 KiB each way for each link. The tests are `IsNotOkWhileAHostIsCutFromANodeThatItDoesNotWatch` and `IsNotOkWhileThePathToANodeThatAHostDoesNotWatchDropsFullFrames`.

**Tried.** On paper: putting the age of the last call and write into heartbeats. An idle drive is tried once a second, so every `status` would have taken that long.

**At scale** that trial made 26,291 connections at once. [bursts.md](../bursts.md#status) says how it was spread out, with the same meaning.
