# A node changed another cluster's drive before it refused it

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A drive of a cluster that runs 0.3.0 was named by mistake in a newer node of another. It was refused, but its own
node could not open it again. Once, such a drive also registered, after its log had released the records of disks that it did not find.

**Cause.** The pool's format was raised, and the log was opened, before the pool's cluster was compared.

**Fix.** The pool raises its format as it joins. Beside a pool of an older format, the log is opened only after that. Any drive reads
the metadata, and registers, only after that.

**Cost.** At its first start after an upgrade, a node's log waits for a manager.

**Test.** `tests/unit/host/foreign_drives_test.cc`: `OneOfAnOlderFormatIsNotWritten`. The early registration has none: an attempt to
stage that race passed without the fix.

**Tried or rejected.** Holding every log back until then. Hosts read from a restarted log while no manager runs.

**What the fix broke.** A node with the wrong key then waited for ever for the cluster's id, where it had stopped at its first call and said why.
`test_the_wrong_key_is_fatal_even_with_a_manager_down` caught that. A drive now makes one read of the metadata at its start, only to meet the refusal.
