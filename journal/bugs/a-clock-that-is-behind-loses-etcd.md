# A manager whose clock was behind lost etcd

**Found by.** An independent test of public reports about similar systems, by a model.

**How it showed.** With a clock from over a day before the cluster was made, no disk opened: "certificate is not yet valid".

**Cause.** etcd's certificates held from the day before they were issued, for 50 years. Issued on a wrong clock, they could be void on a right one.

**Fix.** They hold from 1950 to 9999. Nothing renews or revokes them, so the dates guarded nothing.

**What is left.** Certificates that earlier releases issued keep their dates. etcd checks those itself, and has no setting against it.

**Test.** `test_certificates_hold_on_a_clock_that_is_behind`.
