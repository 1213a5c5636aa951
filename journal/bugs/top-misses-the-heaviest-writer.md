# `top` and the page missed the heaviest writer

**Found by.** A trial as an operator, by a model.

**How it showed.** A disk that wrote 40 of the cluster's 42.5 MiB/s, in large requests, was not among the ten busiest.

**Cause.** Disks were ranked by requests alone, and so were the hosts that `top` cuts to the terminal's height.

**Fix.** There are four measures: requests and bytes, in all and of writes. The leader of each comes first, and the rest follow by
how near they come to a leader. Hosts now count each disk's written bytes.

**Rejected.** Ranking by bytes hides a disk that makes many small writes. One weighted sum needs a price for each kind of request,
and ten disks that boot from the cache still hide the writer. So does a share of the totals, when there are many writers.

**Test.** `Activity.ListsTheHeaviestWriterBeforeManyReaders`.
