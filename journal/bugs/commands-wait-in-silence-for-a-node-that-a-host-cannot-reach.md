# `accept-loss` and `detach` waited in silence for a node that only the host could not reach

**Found by.** Reading, during two earlier fixes.

**How it showed.** Neither command answered. The manager reached the node, so it saw nothing to refuse.

**Cause.** A takeover's wait for a log, and a destage's wait for a page of the map, did not count as obstacles.

**Fix.** Both do, after 15 s and 10 s. A disk that is down ends that takeover, so `accept-loss` fails and names the node. The host looks again later.

**Cost.** An `accept-loss` must be repeated if the cut lasts over 15 s.

**Tests.** `Checking.AcceptingALossNamesALogThatOnlyTheHostsDoNotReach` and `MissingSegments.ADetachSaysThatAPageOfTheMapIsOutOfReach`.
