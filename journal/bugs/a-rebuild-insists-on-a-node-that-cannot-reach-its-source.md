# A rebuild insists on a node that cannot reach its source

**Found by** two independent tests, of repair and of cuts between two parts only, by models.

**How it showed.** Two nodes could not reach each other. When a third died, the groups that were given to that pair stayed on one copy for good,
"being rebuilt", beside a node that could have taken them.

**Cause.** A move was given up only if its new node was full or down, and the choice of a home knew nothing of earlier failures.

**Fix.** A move that has copied nothing for 10 s, for want of a connection, is given up. Its pair of nodes is chosen last for ten minutes, and
takes at most one of a node's four places for moves. Rebalancing does not use such a pair at all.

**Not chosen.** Giving up on any error. A move that waits because one segment is damaged has nearly a whole second copy, which giving up would delete.
Remembering failures for each group: every group would have paid the 10 s.

**Tests.** `RepairTest.ARebuildGoesRoundALinkThatIsCut`. Where there is no other node, `status` gives the error: `Health.SaysWhyARebuildMakesNoProgress`.
