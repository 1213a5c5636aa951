# With one rack left every write waits, and health is only `degraded`

**Found by** an independent test of repair, by a model.

**How it showed.** Two of three racks were lost. Writes waited, and `status` said only that no further node may stop.

**Cause.** It compared the number of node processes with `copies`, though a write needs that many failure domains.

**Fix.** It counts the domains too, with those of draining nodes, whose logs are still a last resort.

**Test.** `Racks.WithOneLeftHealthSaysThatWritesAreWaiting`.
