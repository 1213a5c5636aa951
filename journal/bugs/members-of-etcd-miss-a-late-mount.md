# Members of etcd never saw data that was mounted late

**Found by.** An independent test of clusters made as the manual says, by a model.

**How it showed.** After a power cut, two members started before their file systems. They said for ever that they had no data, and pointed the operator to a restore.

**Cause.** The roll call read the log once, as it began.

**Fix.** A roll call that began with no log begins again once there is one.

**Test.** `test_members_find_data_that_is_mounted_late`.
