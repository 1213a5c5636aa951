# `node away` counted a drained node as one that takes writes

**Found by.** Two independent tests, of large clusters and of the operator's tools, by models.

**How it showed.** With one of three racks drained, `node away` for another exited 0. Writes then hung once the logs were full, and `status` did not say why.

**Cause.** `obstacle_to_stopping` counted every domain that could be read. A drained node still takes log records, but no groups, so nothing could be destaged.

**Fix.** It counts the domains that take groups. `status` says that writes may wait, and names `node drain --cancel`.

**Left.** If a node fails while another of three is drained, writes still wait for that command.

**Test.** `Parting.ADrainedNodeDoesNotStandInForOneThatStops`.
