# The checker missed a connection that never opened

The simulator's seed 2823 failed at 8c1c923c with the fixes of [two false shortages](a-node-that-returned-seemed-full.md): "d4 was refused to a client that nothing was in the way of". The product was right.

A tool made two connections by a name that takes one. The first waited in its handshake for the disk's takeover, and the second was refused, as promise 3e demands. Then the host lost power, so the first never opened.
The checker knew only connections whose handshake had succeeded, and found nothing in the way.

The history now has guests' handshakes too. One excuses a refusal only if it is the same client's, the name takes one connection, and it is still under way when the refusal comes. So two that keep each other out still fail a seed.
Excusing any handshake that overlaps would have let those pass.

The seed passes with the same trace. `AttachmentsTest.AConnectionThatStillWaitsForItsDiskKeepsASecondOutOfASingleName` has the allowed history beside two that are not.
