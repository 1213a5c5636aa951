# `disk migrate` cut off a VM that had moved

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** A VM had migrated, had not yet written its data disk, and its new host restarted. `disk migrate` to a third host exited 0, and the VM lost that disk.
To the same host, the command printed the running destination's name again, even a token.

**Cause.** The command spared only a destination that was connected. Every other command asks `check_unused`, for which a client that may reconnect uses its disk.

**Fix.** It asks `check_unused` too, and is refused while a destination is in use.

**What failed.** Refusing without exception broke the retry after a destination with a token has died, since that seems in use for ever. A retry to the same host still replaces one that has no connection.
And the question commits the record, so the first version lost its own race for ever.

**Cost.** To retry on another host after such a destination was killed takes `--cancel` first.

**Tests.** `MigratingVm.TheNextMigrationSparesADestinationThatHasNotReconnected`, `TheNameOfADestinationIsNotPrintedForAnother`.
