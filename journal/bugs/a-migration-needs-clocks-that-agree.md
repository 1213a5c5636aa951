# No VM could migrate to a host whose clock was two minutes ahead

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** Each destination was refused, and nothing mentioned clocks.

**Cause.** The manager stored the leave's end in its Unix time, and hosts compared that with theirs.

**Fix.** The leave stores no time. The disk's owner ends it 120 s after it first sees it. Only a disk with no owner,
which no source is connected to, still gets a Unix time.

**Cost.** A leave can last longer: a new owner starts the time again, and one that missed the manager's word starts it
at its next commit.

**Test.** `tests/unit/host/migration_test.cc`: `NeedsNoClocksThatAgree`. Simulated processes can now have clocks that
disagree.
