# Given their second addresses, machines never founded etcd

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `init` and `join` succeeded and every role ran. Two members said to start the third, which was running.

**Cause.** etcd drops a peer whose packets come from an address that its certificate does not name, and the kernel sends from a machine's first.

**Fix.** Members turn that check off. A peer still needs a certificate of the cluster's own authority.

**Test.** `test_machines_whose_packets_leave_from_another_address_found_a_cluster`.

**Rejected.** Refusing such an address at `init`: an alias is an ordinary way to name a service, and routes can change later.
