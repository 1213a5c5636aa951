# `disk rm a` removes a disk that has just been renamed, and both commands succeed

**Found by** an independent test of the operator's commands, by a model.

**How it showed.** `disk rename a keep` and `disk rm a` ran together. In about a quarter of the rounds both exited 0, and `keep` was gone.

**Cause.** A command resolves a name once, and then follows the disk by its id. The removal never looked at the name again.

**Fix.** It fails with "no such disk" if the name has changed. Its commit already expects the record's revision. The other commands need no such
check: a reset or a resize that follows the renamed disk gives what it would have given just before the rename.

**Test.** `InterruptedCommands.ARemovalSparesADiskThatIsRenamedMeanwhile`.
