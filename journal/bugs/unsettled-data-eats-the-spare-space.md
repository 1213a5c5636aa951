# A file system that filled while guests wrote left a pool in which trims freed nothing

**Found by** an independent test of that day's fixes, by a model.

**How it showed.** Another file filled the pools' file system while 220 MiB of copies were still in the logs. A trim of 160 MiB freed nothing, and a detach failed.

**Cause.** Segments that are not settled count as used, but have taken no space in the file. [The spare space](full-file-systems-free-nothing.md) left them out, so the pool's
capacity fell below what it had promised, and it refused even a map's page.

**Fix.** The pool allocates the room for settling ahead too.

**Cost.** A pool's file grows at the destage, and not minutes later. The storm in [cost-of-fixes.md](../cost-of-fixes.md) was timed before this change.

**Test.** `UnsettledRoom.IsFreedAfterAnotherFileHasFilledTheFileSystems`. Its first form, with data that compresses and a trim of everything, passed without the fix.

**Another test's staging.** `OwingLogs` filled the file systems 10 s after its writes. The pools then still had the room that they had taken ahead, so the next writes fitted, and its open bug
did not show. It showed after two minutes and not after one, so the test now waits three. Its assertions are unchanged, and [a reviewer has checked it](../changed-tests-checked.md#later-changes).
The trim that has no write before it is tested after both waits again.
