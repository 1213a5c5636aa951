# etcd never regained its quorum if a machine rebooted while another was reinstalled

**Found by.** Independent tests of the control plane and of the operator's tools, by models.

**How it showed.** The reinstalled member exited at every start with etcd's "already been bootstrapped", and the rebooted one
waited for it for ever.

**Cause.** As in [a-reinstalled-member-of-etcd-votes.md](a-reinstalled-member-of-etcd-votes.md): a supposed founder never answered
the roll call.

**Fix.** The same.

**Cost.** None.

**Test.** `tests/unit/etcd/member_test.cc`: the second half of `AReinstalledOneNeitherFoundsNorVotes`.
