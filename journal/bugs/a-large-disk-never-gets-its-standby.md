# A large disk never got its first standby

An independent test of backups, by a model, found it. Its point expired during each transfer. 1,064 MiB were read for a disk of 256 MiB, with no standby.

**Cause.** Only the same point could be resumed.

**Fix.** The receiver writes the difference between the two points over the whole disk, and then goes on where it was. Writing it only below the mark would be wrong: later windows may have arrived too. The mark is cleared meanwhile, so an interruption just then begins again.

**Test.** `test_a_restore_goes_on_though_its_point_has_expired`.
