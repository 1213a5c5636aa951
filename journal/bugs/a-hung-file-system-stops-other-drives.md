# A drive on a file system that hung stopped commands, and the node's other drives

**Found by.** An independent test of the operator's tools, by a model, as a lead. Shown with a FUSE server that was stopped.

**How it showed.** `status` hung on that machine. A reload that took the drive out of the configuration stopped all of the node's heartbeats.

**Cause.** Every command looked at each drive's path as it read the configuration, to tell a directory from a file. And `close` waits for FUSE
too: the node's main thread and both shards were in it.

**Fix.** Only a node looks at drives, and only a host at its cache. A file on a file system that always waits is closed on a thread of its own.

**Cost.** Other commands no longer report two paths that lead to one drive; the node still does. Such a file's lock goes a moment later, which an open waits for anyway.

**Test.** `test_a_drive_on_a_file_system_that_hangs_holds_up_nothing_else`.

**A start or a reload** still waited for a hung drive that was in the configuration, since the node looked at all its paths in one go. `DriveList` now looks at each drive on a thread of its own.
One that has not answered in 3 s is left out, or keeps the options that it had, and is taken up when it answers, from the text that was last loaded. The test is
`test_a_drive_that_hangs_holds_up_no_reload_or_start`, which was expected to fail before. A file system that begins to hang in the moment between that look and the next still holds up the rest.
A node no longer looks at other nodes' paths. Taking up a late drive also starts failed ones again, as a reload does.

**Rejected.** Guessing what a path is once a time limit is over: a node would start a drive that is merely slow under a wrong path.

**That change bred two bugs,** which an independent test of it found, by a model. A node whose drives all hung spun on SIGHUP, and ignored SIGTERM: only the loop that runs after the start took note
of a reload. Now the start does too. And a node with one failed drive and one that was late exited, since it took the drives that it had been given for all. It is now told while more are awaited.
The test of both is `test_a_node_with_no_drive_but_one_that_hangs_goes_on`.
