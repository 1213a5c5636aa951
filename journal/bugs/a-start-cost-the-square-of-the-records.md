# A manager's start cost the square of the records

**Found by.** An independent test of limits, by a model.

**How it showed.** With 360,000 snapshots, the first command after a power cut took 112 s, and `status` 104 s more. Ten times the records cost etcd about 60 times the CPU.

**Cause.** etcd walks a range to its end whatever the limit, and every page's range ran to the end of its folder, or of all keys. Each page of any listing also waited 2 s for a follower that was loading, and then went to etcd.

**Fix.** `meta::Pages` ends a range at the id that the last page suggests, and widens it after a short page. Every listing uses it. Only listings of all layers or all snapshots wait for the whole load. Others wait until it is 2 s old.

**Not chosen.** To refuse every listing until the follower has loaded: `status` would then call etcd down. To split folders by their first digits: that suits one size only.

**Cost.** A few more requests for each listing. Folders without ids, such as the disks' names, are still walked to their end for each page.

**Tests.** `Pages.CostEtcdAFewTimesTheKeysOfASiteOfAnySize`: at the brief's size etcd passes each key at most 7 times, and 47 without the bound.
`StartAmongSnapshots.CostsEtcdAFewTimesTheRecordsThoughItIsSlow` holds a whole start to one bound for each record, at two sizes. [Measurements](../many-records.md).
