# Restores failed on a manager with no host

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** Where all hosts had only credentials, every restore through the API failed while a manager with no host on its machine led them.

**Cause.** A manager that stands in writes through a socket of its own machine, and the split of work does not know which have one.

**Fix.** Such a manager asks the others in turn, for following too. Leaving it out of the split would have needed more gossip, and would not cover a host that is down.

**Cost.** With no host beside any manager nothing can restore: known issue 75.

**Tests.** `test_a_manager_with_no_host_has_another_restore_the_disk`.
