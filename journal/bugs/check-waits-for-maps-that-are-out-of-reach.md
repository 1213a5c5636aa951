# `check` took two minutes for every eight disks whose maps were out of reach

**Found by.** An independent test of that day's fixes, by a model.

**Cause.** A read of a map's page waits for nodes that are down, until the map's limit of 60 s, and there are two looks.

**Fix.** The inventory is taken first. A page of a group that did not answer is not read, and one that the answers lack gets 2 s. That read is
still made, since only it can tell a page that is lost from one that is on a node which is down.

**Cost.** The second look reads its pages again.

**Test.** `Checking.AMapThatIsOutOfReachIsNamedWithoutAWait`.
