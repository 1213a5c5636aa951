# `disk attach --force` exited 0 and took nothing

**Found by.** An independent check of recorded histories, by a model.

**How it showed.** If the VM's host restarted during the command, the old VM went on writing and the new one got EPERM.

**Cause.** Force was for the term that the command had seen. A restarted host takes its own disks in a new term, so the
command went the unforced way, where a disk that is held on the named host counts as attached.

**Fix.** Force takes the holds that it saw, in any term. If the term has changed and a newcomer holds the disk too, the
command fails and says to run it again.

**Cost.** None.

**Test.** `tests/unit/host/holds_test.cc`: `AForcedAttachTakesItThoughItsHostRestartsMeanwhile`.

**Rejected.** Only dropping the test of the term: an eviction takes every hold, so a late command would cut off a client
that it never saw.
