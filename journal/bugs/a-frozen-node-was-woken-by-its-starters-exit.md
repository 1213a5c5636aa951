# A frozen node was woken when `dev start` ended

**Found by** CI: `test_promises_hold_under_faults` failed once, with 13 violations of promise 7c. A frozen node was listed as up.

**How it showed.** In 48 runs on a busy machine, eight at once, it failed so 9 times. Each violation lay inside the same fault: a freeze
of one node, about 3.6 s after every process had been started again.

**Wrong guesses.** I first suspected heartbeats that a cut or a paused manager had held up, and then the reports that concurrent callers of
`status` now share. Neither fits: each `status` took its usual quarter of a second, and waits for a heartbeat that arrives after the
question. So the node was really running. Its log said so too: at the instant of the freeze it had reloaded its configuration.

**Cause.** `dev` had stopped giving each process a session, and gave it only a process group, so that Linux would share cores out by
thread. When `dev start` exits, that group becomes orphaned. POSIX has the kernel send SIGHUP and SIGCONT to a newly orphaned group
that has a stopped member. A node takes SIGHUP for a reload, and went on. A host or a manager would have died. It needed a
starter that was still waiting at the freeze, and so a slow start.

**Fix.** Each process has a session again, as in 0.3.0, with the greater weight for nodes. Such a group is orphaned from its birth,
so no signal is ever sent. The judge and the test's faults are unchanged. The test's assertion now names the promise and the evidence.

**Not chosen.** Forking twice would keep one session, but `dev` could no longer say how a process had ended.

**Test.** `test_a_frozen_process_stays_frozen_when_its_starter_ends`, which fails every time without the fix.

**A mistake of mine.** The edit of that assertion left the file empty, so for an hour the check did not run at all, and nothing failed. An
independent tester noticed. The runs above used a copy from before the edit.
