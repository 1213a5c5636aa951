# A restart left the room of expired points

**Found by** a reading of the code.

**How it showed.** A manager that restarted between an expiry and its hourly pruning freed that room only after the next expiry.

**Cause.** That a pruning was owed was only in its memory.

**Fix.** It is recorded in the metadata before any point is removed.

**Test.** `test_their_room_is_freed_though_the_manager_restarts_before_it_prunes`.
