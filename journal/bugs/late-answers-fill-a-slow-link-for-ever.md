# On a slow link, guests' reads stop for good

**Found by** an independent test of slow links, by a model.

**How it showed.** Thirty guests read through a link of 100 Mbit/s. After 5 s nothing more was answered, while the link stayed full.

**Cause.** Each call had a fixed time from when it was sent. One that timed out was only forgotten: its answer still crossed the link, ahead of
the retry's, and was thrown away. Once the queue was longer than the timeout, every answer was late.

**Fix.** In the one place that times calls: the time begins anew while an answer is in mid-arrival, or earlier calls are being answered.
Whole answers to later calls do not count, so a handler that is stuck still times out.

**Wrong turns.** Extending a call whenever any bytes had come would have let pongs keep a stuck call alive for ever. Extending it by a
whole timeout, and not from the time of the last answer, would have doubled the time to notice a peer that froze just after answering.

**What remains.** A read that is late is still asked of the other copy too, so on such a link the data crosses twice: the find's 360 MiB took 61 s,
and 723 MiB of traffic. I tried letting the patience before a hedge pass its limit of 1 s, up to twice the usual answer. That gave 709 MiB, so I
took it out. The next thing to try is to hedge only when the first connection is bringing nothing.

**Tests.** `RpcTest.WaitsWhileEarlierAnswersFillTheLink`. `GivesUpOnAnAnswerThatStopsArriving` and `LaterAnswersDoNotProlongACall` hold the other side.

`KnownFaults.HedgesKeepToTheirBudgetOnAFullLink` is expected to fail: 477 of its 512 reads are hedged.
