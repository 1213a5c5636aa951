# After a stall, reads waited for a silent node

Found by an independent test of the changes for speed, by a model. No release had it.

All three nodes were paused for 2 s, as if a switch had restarted. A second after they were well again, one was paused. In 5 of 12 rounds a read then waited 1.0 to 1.4 s, against promise 10's 100 ms.
Without the first stall the longest was 18 ms. Before [the change that spares a weak node](a-node-with-last-copies-got-reads-that-others-could-serve.md) it was 17 ms with the stall.

**Cause.** A read is not hedged to a node before it has waited as long as that node's latest did. After the stall that was 2 s for every node. The first to answer again was then preferred, so the others never showed that they were well.

**Fix.** Once a read's own node has been silent for 50 ms after a prompt answer, the other's wait counts only if it has been seen again since the read began. A node with a real queue shows it all the time. In six rounds the longest read took 62 ms.

**What failed.** Passing every node that is silent for 50 ms sent hedges to the weak node again: one seed of `LastCopies` had a p99 of 146 ms, and allows 140.
Without the prompt answer it also hedged on full links, where `narrow-nodes-killed` missed its 500 ms with 516. It has 402 now, and 362 with no fix.

**What stays.** By reading, a node whose drive hangs just after such a stall, while it goes on answering from its cache, can still hold a read for as long as the stall took.

**Test.** `AfterAStall.ASilentNodeIsPassedAtOnce`, in which a read took 698 ms without the fix.
