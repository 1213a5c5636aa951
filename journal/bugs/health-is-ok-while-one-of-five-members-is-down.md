# Health was `ok` while one of five members of etcd was down

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The manual's rolling restart says that at `ok` the machine's member has caught up. With five members, one that was down was only a warning, so the next machine was taken with the first still away.

**Tried, and taken out.** I made any absent member `degraded`, without looking for a test of five. `test_health_is_not_ok_while_etcd_has_no_member_to_spare` then failed: the released meaning of `ok`
is that one more may stop, and that holds with four of five. The procedure is safe too, since health is `degraded` once two are away. The manual's sentence was written for three members, and now says what holds with five.

**Test.** The one above, unchanged.
