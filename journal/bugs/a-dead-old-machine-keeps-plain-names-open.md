# A dead machine of 0.6.0 kept plain names open on every host

**Found by** a reading of the code, by a model.

**How it showed.** Any local process read any disk, with `open_by_name` off, until that machine was removed.

**Cause.** Hosts took plain names while the cluster's level was that of 0.6.0, and a machine that is down holds the level too.

**Fix.** Managers tell hosts when none of the old programs runs. Plain names then open only for clients that are on record.

**Rejected.** Refusing new clients by name throughout an upgrade. A manager of 0.6.0 prints nothing else, so no VM could start.

**Test.** `test_a_dead_old_host_lets_no_stranger_in_on_the_others`.
