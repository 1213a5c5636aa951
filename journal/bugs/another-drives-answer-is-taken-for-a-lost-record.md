# Disks go down for lost writes that are not lost, after ports shift

**Found by** an independent test of network faults and restarts, by a model.

**How it showed.** After a drive was added or removed, the storage machines and the manager restarted together. Hosts that ran on
declared "no node can produce acknowledged write N", and `status` advised `accept-loss`. Every write was still in its logs.

**Cause.** A fetch from a log named no node. The host asked the old addresses, where [other drives now
listened](a-rolling-restart-hangs-writes-after-ports-shift.md), and took their "I have nothing" for the word of the drives that it meant.
Surveys, renewals, appends and all calls to pools already named their node or its boot.

**Fix.** A fetch names its node, and any other refuses it, so the host counts the node as out of reach and waits.
A host of 0.3.0 names none, and keeps the fault until it is upgraded.

**Test.** `ShiftedPorts.AnotherDrivesAnswerIsNoProofThatARecordIsLost`. It fails on two of its three seeds without the fix.
