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
would still return before its effect.

## A silent host that comes back

The first fix left out a host that is silent, and returns before any other has taken its disk. Waiting for it would refuse every
`limit` and `resize` on a site whose only host is stopped.

**Fix.** The command's commit also rewrites the disk's entry in its owner's list. A host already reads that list every 30 s, and now reads
the record of a disk whose entry is newer than its own copy. That adds no load. Such a host applies the change within 30 s of its return.

**A wrong guess.** That alone did not pass the test. The returning host had already read the record, when a commit for a new epoch met the change,
but limits were only applied after a destage or an order. Now they are applied wherever the record is read. An order to read it also
answered "done" when the reading had failed; it now fails, and the command tries again.

**Test.** `Limiting.ASilentHostThatKeepsItsDiskLearnsOfALimit`. It waits 10 s after the host's return. For a while it waited 31 s, for the list, which
the second fix made needless: in 24 staged returns from a pause or a cut, the limit held within 3 s.
That was luck: it rested on a new epoch at the return, and a change of timing gave a seed with none. So a host that has not heard a manager for 5 s now reads its list as soon as it does.
