# A large write that a dead host left unfinished was never deleted

**Found by.** An independent test of upgrades, by a model.

**How it showed.** `unencrypted_bytes` stayed above zero in an idle cluster, and no pool was wiped.

**Cause.** Only a destage or a detach raised the layer's floor for straight segments. A takeover that found an empty log did neither.

**Fix.** Such a disk destages nothing, once, one to two minutes after the takeover.

**Cost.** One commit for each idle disk that is taken over.

**Tests.** `StraightWrites.OneThatADeadHostLeftUnfinishedIsDeletedThoughTheDiskStaysIdle`.

**Tried or rejected.** Raising the floor in the takeover's last commit, which would make every failover's transactions larger.
