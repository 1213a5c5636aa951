# A new cluster stored plain blocks while one of its managers had never run

**Found by.** [A review of the use of keys](../keys-reviewed.md), by a model.

**How it showed.** A new cluster had three managers in its configuration, two of them running, and no `master_key_file`, as in the manual's example.
A guest's text was then in two pools, and the health was `ok`. Clusters made by `init` or `dev up` have that setting, and were not affected.

**Cause.** A manager that has not been heard might be of an older release, so it kept the level down. Only the setting told a new cluster from one that is being upgraded.

**Fix.** 6c586fa7. The manager that creates the cluster's record gives it an empty keystore field, which already kept the level up once a keystore was named.
To remember the founding in that manager's memory would not have reached the others, nor outlasted a restart.

**Cost.** An older node or host cannot join a cluster that this release has founded. That was so already once all managers had run.

**Test.** `KeyServiceTest.ANewClusterEncryptsThoughAManagerHasNeverRun`, which failed on 3 seeds of 3 before.
Three tests of `OldReleases` had staged an upgrade by means of this very fault. They now clear the field, and assert what they did.
