# A forgotten tenant's key was erased unasked

**Found by** a lead from reading, by a model. It was then staged.

**How it showed.** A forced recovery forgot a tenant. After `resume-deletion`, `key replace` erased its key from the nodes and went ahead. Only the former master key then opened that tenant's backups.

**Cause.** A key that no record names was taken for that of an interrupted `tenant create`. That follows only if the metadata has never lost anything.

**Fix.** If the cluster's record shows a forced recovery, each such key becomes a former tenant, `forgotten-NUMBER`. `key replace` names them, and `tenant rm --erase` takes them as it takes any other.

**Not chosen.** To refuse for ever after a forced recovery: there would be nothing to erase.

**Cost.** In such a cluster the key of an interrupted creation must be erased by name too.

**Test.** `Lifecycle.TheKeyOfATenantThatAForcedRecoveryForgotGoesOnlyByName`.
