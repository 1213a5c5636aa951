# A sandbox's mount passed for a missing bind mount

**Found by** an independent test of [the fix for bind mounts](a-node-ran-without-its-bind-mount.md), by a model.

**How it showed.** A node's bind mount was missing, and the empty folder was mounted on itself, as `ReadWritePaths=` does for a service. The node made a new log and pool there.

**Cause.** Such a mount was left out of the note, but any mount satisfied a line of it.

**Fix.** Both ask whether the mount hides another folder. Another file system at or below that place will do too, as for any other line.

**Test.** `test_a_node_waits_for_a_bind_mount_but_not_for_a_sandbox`.
