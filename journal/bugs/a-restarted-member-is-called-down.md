# The first `status` after a member of etcd restarted called it down

**Found by** a model that ran an upgrade as an operator would, 6 times in 6.

**Cause.** A manager keeps its connections to etcd, and sent every request at most once, which only commits need. libcurl did not see that a connection
from before the restart was dead until it had sent on it. One caller already asked twice for this reason, and the roll of members did not.

**Fix.** `Http` takes a request as repeatable or not, and sends a repeatable one again if a connection that it had kept breaks. Each failure closes one such
connection, so that ends. Every GET, read, list of members, ping and empty commit is repeatable, and the caller's own second try is gone.

**Not chosen.** A second try in the one caller. Up to 16 idle connections are kept, so two tries may not be enough, and the comparison of copies and the second voice for a read had the same fault.

**Test.** `test_a_member_that_has_restarted_is_not_called_down`, which fails on 0.6.0.
