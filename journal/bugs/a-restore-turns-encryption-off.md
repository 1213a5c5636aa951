# A restore turned encryption and attachments off

**Found by.** Independent tests of upgrades and of restores, and a review of the design, all by a model.

**How it showed.** A backup from before the upgrade listed a host that had since been retired. After its restore, new disks were stored plain and opened by their plain names, with health `ok`.

**Cause.** The cluster's level was computed afresh from the records of nodes and hosts. The same cause [made a restarted manager take an absent one for old](a-restarted-manager-took-an-absent-one-for-old.md).

**Fix.** The level only rises. Managers put it in the cluster's record. Each drive notes it, and tells it in its heartbeats, so a manager knows it as soon as it knows that node to be up. A drive with a keystore counts as level 4.
A host never lowers its own. A manager that has just started no longer lets an old node or host register before it has read the level.

From level 5 on, the cluster's record is stored under a format version that earlier releases refuse, so an old manager that is started later serves nothing. A new prefix or new certificates would have needed every record or machine changed.
Old commands are still served.

`master_key_file` no longer makes absent managers count as new: a new cluster is founded with its level.

**Cost.** Once every machine runs 0.8.1, none can go back to 0.8.0.

**Tests.** `tests/unit/keys/level_test.cc`, and `test_a_manager_of_the_release_cannot_serve_once_all_are_upgraded`. The simulator and two fixtures used to lower a new cluster's level, and now found an old cluster.
