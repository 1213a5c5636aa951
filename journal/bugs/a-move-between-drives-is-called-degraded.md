# A move between two drives of one machine was called `degraded`

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** While a drive was drained, `status` said that its copies shared a failure domain with a partner. None did.

**Cause.** A member was compared with the group as it would be, which holds its own replacement.

**Fix.** It is compared with the present members. A true warning now also lasts until the move that cures it has ended.

**Test.** `RepairTest.AMoveWithinAFailureDomainLeavesEveryCopyWhole`.
