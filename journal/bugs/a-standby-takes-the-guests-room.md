# A standby that did not fit took all of the guests' room

**Found by** an independent test of the outside services, by a model.

**How it showed.** The second site's guests got ENOSPC, and the same packs were fetched again and again.

**Cause.** A follower wrote as a guest does, with no look at the room.

**Fix.** Each beginning grants half of what is left above the last tenth of the pool. The follower then notes how far it has come, and begins again. With nothing left, it is refused before it fetches any data.

**Options.** An estimate of the point's size would keep a part of it from being stored in vain. But the bucket and the pool compress differently, so it would refuse some that fit, or let in some that do not.

**Cost.** In the last tenth of a pool, only differences of about 8 MiB or less arrive. The part that has arrived keeps its room.

**Test.** `test_a_standby_that_does_not_fit_leaves_room_for_guests`.
