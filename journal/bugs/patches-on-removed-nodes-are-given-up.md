# Patches were given up once their nodes had been removed

**Found by** a reading of destage, by a model, and then shown in the simulated world. All three nodes were removed by force, a guest wrote another sector of a patched block, and the nodes came back.
The block then gave an error for good, though every copy was sound.

**Cause.** Readers do not ask a member that is no longer registered. With none left, "every copy is bad" is true of no copies, and destage took it for proof.

**Fix.** The proof also needs a group with no removed member and no unheard node: both may have a copy that nobody asks for. Otherwise destage waits, as for a missing log, and `status` names the block and the command.
`disk accept-loss` writes those nodes' ids into the disk's record, and that disk no longer waits for them.

| Where the operator's word is kept | Verdict |
|---|---|
| In the obstacle | No. That lapses with each batch, so the command would be needed again for the next |
| In the group | No. A command about one disk would give up the patches of all |
| In the owner's memory | No. A takeover would forget it |
| In the disk, by node | Chosen. Nodes that are removed later need the word again |

**Cost.** Such a disk does not destage until the block is overwritten, a node returns, or the operator speaks.

**Tests.** `AbsentPatches.AreKeptWhileTheirNodesAreRemoved`, `OfRemovedNodesAreGivenUpOnAnOperatorsWord`. The unheard case has no test of its own.
