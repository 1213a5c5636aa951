# A second machine took a name while its owner restarted

**Found by.** An independent test of set-up, by a model.

**How it showed.** A new machine was invited under a name in use. Its roles were refused each second, until the first machine
rebooted. Then it took both names, the first was locked out, and its copies counted as wiped.

**Cause.** A name went to any process once its holder was silent.

**Fix.** A node with another id on another machine is refused until `node remove`. A host has no id, so it is refused while a node
is still registered at the old host's machine. A machine that changes its address keeps its drives, so its node moves first and
its host follows.

**Cost.** Replacing a machine by one with another address takes `node remove` first.

**Test.** `Registration.AMachineThatIsAwayKeepsItsNamesUntilItIsRemoved`.

**Tried, or set aside.** The name of a host on a machine with no node can still be taken while it is away: refusing every new
address would stop a host whose address has changed. `status` does not show refused processes; their logs say why.

**Still open.** `KnownNameFaults.AMachineWithOnlyAHostKeepsItsNameWhileItIsAway` is expected to fail. A fix needs an identity that a
host keeps on its machine, and would change the end of `Registration.ANameIsRefusedWhileItsHolderIsUpAndFreeOnceItIsNot`.
