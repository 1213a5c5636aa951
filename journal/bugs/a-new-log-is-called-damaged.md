# A new log was called damaged for up to two minutes

**Found by.** An independent search for tests that fail now and then, by a model.

**How it showed.** After `node replace-log`, health was `degraded` for 61 to 115 s, and advised checking the device. `test_a_node_makes_no_log_where_a_mount_would_hide_it` waited that out against a limit of 120 s.

**Cause.** A blank log counts as damaged while any epoch names an earlier boot of its node. An owner whose records all have their copies elsewhere marks that member as needless, and is in no hurry to destage.
The log ignored the mark, and so waited for the disk's own timer.

**Fix.** It heeds the mark. Only a closed epoch can have one, and a takeover asks about damage only for open ones, so no proof changes. Asking for a destage would have worked too, at the cost of one for every disk of the node.

**Test.** `ReplacedLog.IsNotCalledDamagedForWritesThatItNeverHad`, which then loses the host and another node, as `ok` allows.
