# A cut between two hosts kept a disk from moving

**Found by.** An independent test of the core by a record of its clients, by a model. Also a test of clients and connectors.

**How it showed.** With only the link between two hosts cut, a migrated VM hung for the 98 s that were watched, and an unused disk was refused as busy for 81 s. Health was `ok`.

**Cause.** Only the host that wants a disk asks its owner, and it takes the disk unasked only from one that is silent.

**Fix.** If a call has no answer in a second, and an echo has none in another, a manager passes the order on: an errand.

| Option | |
|---|---|
| The owner gives way once its source has gone | It serves neither reads before that, nor an unused disk, nor a failed-over one |
| The destination commits the move, and takes over | Only the owner's machine can tell whether a source under libvirt has stopped |
| **Errands** | Kept. One way for all five orders, and no new state in a disk's record |

The owner takes an errand for a manager's order. So the manager makes the owner's checks of a host with a credential, and does not send it as its own orders, whose audit entries it signs.

**Cost.** Two seconds for each question across the cut. A destination's reads then pass through a manager until the disk moves. `status` does not name the link, and a source's host that reaches no manager still cannot give way.

**Tests.** `AManagerPassesOneOnBetweenHostsThatAreCutApart`, `AManagerPassesOnNoOrderThatAHostCouldNotGive`, `test_a_disk_follows_its_vm_though_the_two_hosts_do_not_reach_each_other`. Two tests of withdrawn requests got their refusal from this bug, and now cut the owner from the manager too.
