# An old etcd was served though the memo knew better

**Found by** an independent test of [the managers' memos](an-old-copy-could-not-show-that-others-had-stood-in.md), by a model.

**How it showed.** Two of three nodes were given up, and a disk was made. After a stop, etcd came back with an old folder, beside those two nodes and without the third. The manager served it, and the disk was gone with no alarm.

**Cause.** Only a recovery read the memo. A manager's start asked only the nodes that the old store lists, and those agreed with it.

**Fix.** The memo's state is weighed against the store, as one that another process has seen.

| Option | |
|---|---|
| Weigh it against a store of any leap | A lost machine that returns with blank drives and its old `/etc/millpond` would stop a cluster that was recovered without it |
| **Only against a store of its own leap** | Kept |

**Cost.** To put etcd and every node back to images from before a manager's last start now takes `metadata recover --force`, unless the memos go back too.

**What stays.** If a recovery lies between the old folder and the memo, only the nodes can tell. That is part of known issue 91.

**Tests.** `test_an_old_etcd_is_not_served_on_the_word_of_nodes_that_were_given_up`.
Two tests of `BlankPool` need an old store to be served, and now blank the memos so that it still is.
