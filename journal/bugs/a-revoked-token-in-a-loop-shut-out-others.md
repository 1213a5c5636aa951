# A revoked token in a loop shut out others

**Found by** an independent test of the API, by a model.

**How it showed.** Behind one address, one customer went on with a revoked token. After a manager's restart, 0 and 2 of 20 valid tokens got in.

**Cause.** Each repeat of the wrong token counted against the address, and only tokens that the manager remembered were exempt.

**Fix.** A wrong token counts once a minute, and its repeats are refused from memory.

**What remains.** Over ten *different* wrong tokens a second still shut out those from that address which the manager has not seen since it started.

**Test.** `test_a_revoked_token_in_a_loop_shuts_no_other_out`.
