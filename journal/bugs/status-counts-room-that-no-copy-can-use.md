# `status` counted room that no copy can use

**Found by.** An independent test of the core on many racks, by a model.

**How it showed.** With nine equal machines in racks of 6, 2 and 1, writes got ENOSPC while the pool showed as 44% full. In another layout it was 18%.

**Cause.** The capacity was the sum of the pools, less what is kept back. A failure domain takes one copy at most, which only admission allowed for.

**Fix.** What a domain has beyond one copy of all that can be placed is no part of the capacity. A warning names the domain if that is over a tenth of the capacity, unless a node is awaited. `top`, the page and the alert use the same figure.

**Cost.** The capacity that such a cluster shows falls at the upgrade.

**Test.** `UnequalDomains.StatusCountsNoRoomThatNoCopyCanUse`.
