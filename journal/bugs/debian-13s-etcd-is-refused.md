# Debian 13's etcd was refused

**Found by** a model that gave one machine Debian 13's `etcd-server`, 3.5.16. The member exited at its next start.

**Cause.** The refusal of 3.5.0 to 3.5.19 was wider than etcd's bug. By the finder's reading of etcd's account, those releases leave a promotion out of a list of members
that only 3.6 goes by. The finder ran the 27 tests of `etcd_test` on 3.5.16, and they passed.

**Fix.** 3.5.16 and later are accepted, and the harmful step is refused in its place. A member notes its release beside its certificate, and does not start 3.6
after a 3.5 before 3.5.26, which is what etcd asks for. Earlier releases of 3.5 stay refused, since nobody has tried them.

**Limit.** The note is of one machine. It does not know what the other members ran, nor what ran under Millpond 0.6.0, which took only releases without the bug.

**Test.** `test_debian_13s_release_is_accepted_but_no_step_from_it_to_3_6`, with a stand-in that only prints a version. It fails on 0.6.0. The real 3.5.16 was not run again for this fix.
