# On a slow link, guests' reads stop for good

**Found by** an independent test of slow links, by a model.

**How it showed.** Thirty guests read through a link of 100 Mbit/s. After 5 s nothing more was answered, while the link stayed full.

**Cause.** Each call had a fixed time from when it was sent. One that timed out was only forgotten: its answer still crossed the link, ahead of
the retry's, and was thrown away. Once the queue was longer than the timeout, every answer was late.

**Fix.** In the one place that times calls: the time begins anew while an answer is in mid-arrival, or earlier calls are being answered.
Whole answers to later calls do not count, so a handler that is stuck still times out.

**Wrong turns.** Extending a call whenever any bytes had come would have let pongs keep a stuck call alive for ever. Extending it by a
whole timeout, and not from the time of the last answer, would have doubled the time to notice a peer that froze just after answering.

**Tests.** `RpcTest.WaitsWhileEarlierAnswersFillTheLink`. `GivesUpOnAnAnswerThatStopsArriving` and `LaterAnswersDoNotProlongACall` hold the other side.

## The data still crossed twice

A late read was also asked of the other copy, whatever the budget, since the patience has an end and long reads never raise it. The find's 360 MiB took 61 s and
723 MiB of traffic.

**Fix.** With the budget spent, a read is not hedged while its connection brings any part of an answer, or while others of its kind have just taken about as long.
A node that is frozen or dead brings nothing, so it is passed as before, one patience later at most.

| Tried, each run once on the find's script | Traffic | Hedges among 512 small reads; long ones |
|---|---|---|
| Nothing | 723 MiB | 477 |
| A patience of up to twice the usual answer | 709 MiB | |
| Waiting twice what the last answer took, if that came after the read was sent | 641 MiB | 103 to 143; 510 |
| Or shortly before | 593 MiB | the same; 250 |
| And while the connection brings bytes | 429 MiB, in 36 s | 68; 64 |

Whole answers are too rare a sign: on such a link the first takes longer than the patience of all the reads that were sent with it.

**Cost.** With the budget spent, a read that is stuck on a node which answers others can wait for its call's 5 s.

**Test.** `FullLink.SmallReadsKeepToTheBudgetForHedges`, `FullLink.SoDoLongOnes`.
