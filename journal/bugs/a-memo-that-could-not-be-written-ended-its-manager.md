# A memo that could not be written ended its manager

**Found by** an independent test of [the managers' memos](an-old-copy-could-not-show-that-others-had-stood-in.md), by a model, before any release had them.

**How it showed.** With the certificates' folder read-only, a manager aborted at each start. The packaged unit makes any folder in `/etc` so, except `/etc/millpond/certs`.
And a manager whose file system was full for a moment never wrote that memo, though it ran on. It would not have known an old copy after a restart.

**Cause.** The standard library's `remove` and `rename` throw a type that nothing there catches, and on a read-only mount `remove` fails even for a file that is absent. A memo was also taken for stored before it was written.

**Fix.** Those calls throw the product's own error. A write that has failed is repeated, with one warning. A memo that cannot be read counts as damaged, where it stopped the start.

**Cost.** Four attempts a second while the folder cannot be written.

**Test.** `test_a_manager_serves_without_its_memo_and_writes_it_once_it_can`.
