# A revoked token's waiting calls ran

**Found by** an independent test of the API, by a model.

**How it showed.** A script queued 40 bulk calls and a removal. The disk went 20 s after `token rm` had returned.

**Cause.** The token was checked only before the call waited for its turn.

**Fix.** It is checked again as the call begins. A call that has begun runs to its end.

**Cost.** One look-up for a call that has waited for over a second.

**Test.** `test_a_call_that_waits_for_its_turn_ends_with_its_token`.
