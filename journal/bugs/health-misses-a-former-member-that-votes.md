# Health missed a former member of etcd that still voted

**Found by.** An independent test of clusters made as the manual says, by a model.

**How it showed.** A founder was replaced at a new address. etcd then had four voters, health was `ok`, and one machine's stop ended the quorum.

**Cause.** Health counted the members in the configuration, and never asked etcd for its own.

**Fix.** A voter that is none of those, and to which none has a link, counts as a member that is down. They are matched by id: an operator's own etcd may go by other addresses, or be listed only in part.

**Test.** `test_health_counts_a_voter_that_has_left_the_configuration`.
