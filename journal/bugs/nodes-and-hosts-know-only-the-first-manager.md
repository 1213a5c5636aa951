# After managers were added, nodes and hosts knew only the first

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Health was `ok`. Then the first manager's machine was lost, and no disk opened, failed over or was rebuilt until every node and host had been restarted.

**Cause.** They read the list of managers once, as they started.

**Fix.** Managers state their addresses when they call each other, and each names its recent callers in its answer to every heartbeat. So this works even before the first manager has been restarted with the new tables.
A process adds those addresses if fewer of its own answer. Otherwise they are only other names for the same managers.

What a process had learnt ended with it, so one that restarted waited for good. Managers now call each registered node and host that they do not hear, every 2 s, and state their address (`outreach.cc`).
A node answers on its first shard's port, and a host on its own, where all other calls wait until it has registered.

At first that left out a manager which waits for the nodes' word after a power cut, and so has no roster. An independent test, by a model, found that.

**Not chosen.** Storing the addresses. A host has no lasting place, and a machine that was off while managers were added would have none.

**What is left.** A process that has never registered at its address cannot be called. A host notes what it has learnt beside its socket, for the commands of its machine. That place need not last, since the host learns it again. Commands on other machines use only their file.

**Test.** `test_nodes_and_hosts_outlive_the_only_manager_that_they_were_told_of` and `test_a_node_and_a_host_start_though_they_list_only_a_lost_manager`.
