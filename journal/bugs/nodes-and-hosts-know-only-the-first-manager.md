# After managers were added, nodes and hosts knew only the first

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Health was `ok`. Then the first manager's machine was lost, and no disk opened, failed over or was rebuilt until every node and host had been restarted.

**Cause.** They read the list of managers once, as they started.

**Fix.** Managers state their addresses when they call each other, and each names its recent callers in its answer to every heartbeat. So this works even before the first manager has been restarted with the new tables.
A process adds those addresses if fewer of its own answer. Otherwise they are only other names for the same managers.

**What is left.** What a process has learnt ends with it. If it restarts while every manager in its file is down, it waits. It logs a warning whenever it learns of one. A host's questions about new images still go only to the managers in its file.

**Test.** `test_nodes_and_hosts_outlive_the_only_manager_that_they_were_told_of`.
