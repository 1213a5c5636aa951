# Copies that do not fit a node's new, smaller pool are never rebuilt elsewhere

**Found by** an independent test of repair, by a model.

**How it showed.** A pool was replaced with a smaller blank one, beside its log. What did not fit stayed on one copy, "being compared".

**Cause.** The node keeps its id, so it stays a member of its groups and is to catch up. The plan replaced only members that were lost, draining or
in a partner's domain.

**Fix.** A member that has yet to catch up, and has less room than it lacks, is replaced as a lost one is, and `status` says so. That follows from
the nodes' reports alone, so every manager agrees and nothing is remembered.

**Test.** `RepairTest.WhatDoesNotFitASmallerPoolIsRebuiltElsewhere`.
