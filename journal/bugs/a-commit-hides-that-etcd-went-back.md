# A waiting commit hid that etcd had gone back

**Found by.** One failure of `test_an_owner_that_the_old_metadata_lacks_is_shut_out`, on a busy machine.

**How it showed.** etcd came back old under a running manager. The manager logged "etcd answered from an old revision", and raised no alarm.

**Cause.** A low revision in a read may be a stale member's, so it is checked against a commit. Commits that had waited for etcd had by then brought it back to the revision that it had.
A commit was only held to be no lower than the highest known, though one that changes something must be higher.

**Fix.** `WatchedStore::commit` holds every answer to that, and fails the commit if it falls short.

**Test.** `PutBackMetadata.IsNoticedThoughTheNextCommitMakesUpItsRevision`.
