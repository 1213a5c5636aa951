# A node ran on a blank pool when its bind mount was missing

**Found by** the developers. It was the way into known issue 9 that needed no lost note.

**How it showed.** A node's folder was a bind mount from the same file system. Started without it, the node made a new log and pool in the empty folder.

**Cause.** A mount point was recognised by a change of device.

**Fix.** The note of mounts also names each folder above a drive's files that is a mount's root and hides another folder. One that is mounted on itself, as in a service's sandbox, is left out.
Those lines begin with `bind `, so 0.9.0 passes over them, and a machine can still go back to it.

**Test.** `test_a_node_waits_for_a_bind_mount_but_not_for_a_sandbox`.
