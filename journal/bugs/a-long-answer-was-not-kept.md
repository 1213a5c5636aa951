# A long answer was not kept, so its repeat ran again

**Found by** an independent test of the API, by a model.

**How it showed.** A removal of 8,000 protected disks was refused. Ten were unprotected, and the same key removed them.

**Cause.** A commit takes 1 MiB at most, and the failure to store the answer was ignored.

**Fix.** From level 8 an answer over 512 KiB is stored in pieces. Below it, the call is stored as ended, and a repeat gets `key_expired`. Any other failure to store gives 503.

**Not chosen.** Compression: 10,000 names of 100 random characters would still not fit.

**Cost.** One commit for each piece. A tenant's answers are bounded at 32 MiB an hour, as before.

**Tests.** `Repeats.GetAnAnswerThatIsLongerThanACommit` and `test_an_answer_of_megabytes_is_kept`.
