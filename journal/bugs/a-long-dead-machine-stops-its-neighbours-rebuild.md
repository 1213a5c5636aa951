# A long-dead machine kept its neighbour from being rebuilt

**Found by.** An independent test of the core on real processes, by a model.

**How it showed.** One machine died and was rebuilt, and `status` said that room for another was kept back. Then a second of its rack died, and nothing was rebuilt.

**Cause.** Any two listed machines that were down in one domain counted as a lost rack, which gets only ample room.

**Fix.** None counts so while the pool's limit fits into the nodes that are up. Their rebuild then takes nothing that guests were promised.

**Cost.** None.

**Rejected.** Leaving out machines that have no groups. The last machine of a lost rack would then take the guests' room.

**Test.** `TwoMachinesOfARack.AreBothRebuiltIfRoomWasKeptBackAfterTheFirst`.
