# `disk limit` exited 0, and the host never applied it

**Found by.** An independent test of repair, by a model.

**How it showed.** A limit was lifted while the disk's host was cut off from the manager for 2.5 s. `disk info` said unlimited,
and the VM was still throttled a minute later.

**Cause.** The manager told the owner once and ignored a failure. A host has no other reason to read the record of a disk that is
only read. `disk resize` had the same fault.

**Fix.** Both commands go on until the owner has answered, or is silent and so about to lose the disk. If neither comes about they
exit 3, and a repeat tells the owner again.

**Cost.** They can fail while a running host is out of every manager's reach, where they used to exit 0.

**Test.** `Limiting.SucceedsOnlyOnceTheHostHasHeard`. A first test, with a cut that healed during the command, passed without the fix.

**Tried, or set aside.** Having hosts reread their disks' records on a timer would load etcd for a rare case, and the command
would still return before its effect. Left open: a host that was silent, and comes back before any other has taken its disk, is
not told.

**Still open.** `KnownFaults.ASilentHostThatKeepsItsDiskLearnsOfALimit` is expected to fail. Repeating the command tells the host.
