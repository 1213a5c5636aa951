# With the manager down, a VM that had migrated earlier hung

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** Its first write to a disk that it had not written since the move got no answer.

**Cause.** A visit ended only at the first write, however long ago the source had left, and that needs commits.

**Fix.** The disk follows once the source's hold has ended. It stays while that is only suspended or has no connection,
and if no source was ever recorded, since one on a host of 0.2.0 has no hold.

**Cost.** `disk migrate --cancel` does nothing once the source has quit. If the source had a token and was killed, the
first write still needs a manager.

**Test.** `tests/unit/host/migration_test.cc`: `TheDiskFollowsOnceTheSourceHasGone`, `ItStaysWithASourceThatIsOnlyAway`.
