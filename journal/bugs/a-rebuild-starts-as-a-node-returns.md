# A rebuild starts as a node returns from maintenance

**Found by.** A model, in the log of a test that took each rack out in turn: "node0 replaces node2" came 6 ms before "node node2 is up".

**Cause.** A node that starts registers a new record, which ends its time away. It counts as up only with its next heartbeat. In between it was down, no longer excused, and long past `repair_delay`.
The moves that began then ran to their end, though the node was back.

**Fix.** When an excuse is withdrawn from a node that is down, `repair_delay` starts afresh. That also makes `node away --cancel` do what its help says. Starting it afresh at every new boot
would be simpler, but a node that crashes at each start would never be rebuilt.

**Test.** `ThreeRacks.ANodeThatHasJustRegisteredAgainIsNotRebuilt`, which pauses the node in that gap. The test that first showed it does not always meet the gap.
