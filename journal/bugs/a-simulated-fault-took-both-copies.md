# A fault of the simulator took both copies of a write

**Found by.** 20,000 new seeds, of which six failed this way: 3002300, 3002846, 3005310, 3011445, 3015772 and 3019386. So did seed 805.

**How it showed.** Four disks stayed down for lost writes, one read failed, and two reads gave older bytes with no warning.

**Cause.** `give_up_too_soon` puts one node back to an old copy, removes its partner by force, and then brings the partner back whole. It is meant to cost one node's storage, and so keeps
the hosts off. But it started them again together with the nodes. A takeover that won that race met one log that was old and one that was removed, which is the loss of two.

**The silent ones** are the open part of [both-copies-of-a-write-are-lost.md](both-copies-of-a-write-are-lost.md). In 3005310 the write was 0.25 s old at the power cut, and so not yet noted in etcd. To the takeover that is a power cut
and one lost node, which it must survive.

**Fix.** The hosts start once the removed nodes have registered again. The judge is unchanged, so those writes must now be found in the log that has come back.
All seven seeds pass, and each still reaches the fault.
