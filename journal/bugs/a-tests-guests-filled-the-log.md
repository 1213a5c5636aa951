# A test of an outage of etcd failed now and then

**Found by.** A run of the tests under load. It then failed once in 28 runs.

**How it showed.** `test_guests_carry_on_while_etcd_has_no_quorum` gave up on a guest's requests, with etcd down.

**Cause.** The test. Its guests ran unchecked, and its logs of 32 MiB hold about 950 requests of each if nothing has been destaged. In ten measured runs
the guests had made 520 to 740 by the time that etcd was seen to have stopped, and the test then waited for 200 of one and 200 of the other, in turn, while both ran.
A full log shows 15 to 20 MiB as used, which first looked like writes that stop early. The rest is padding: a lone write of 4 KiB takes a batch of 8.

**Fix.** The guests rest after a set number of requests until those that must succeed have. Then they run unchecked, and fill the logs, as before.

**Test.** The same.
