# A restore was done, and had restored nothing

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** While a restore through the API waited, the original got its name back. The restore ended as `done`.

**Cause.** Any disk of that name with the point's snapshot was taken for an earlier attempt's work.

**Fix.** Every attempt finishes with one intent, which comes from the job's. Only its receipt, or a disk of that incarnation, shows that the work is done.

**Cost.** Two reads for a job. A worker of 0.9.0 still guesses.

**Tests.** `test_a_restore_fails_if_the_original_gets_its_name_back`.
