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

**A second fix.** The name of a host on a machine with no node could still be taken. Refusing every new address would stop a host whose address has changed,
and a host need not have a drive on which to keep an id. Its record now holds a checksum of `/etc/machine-id`. A host with another address
and another id is refused until `host remove`. Test: `Registration.AMachineWithOnlyAHostKeepsItsNameWhileItIsAway`.

**Limits.** A machine that has no id, or shares one with the newcomer, has only the first rule. `status` does not show refused processes; their logs say why.
