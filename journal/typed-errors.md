# Decisions that rested on wording

Rewording a message could turn a waiting read into EIO, or let a disk open without its lost writes.

| Decision | Now | Words are still read |
|---|---|---|
| May a node bring this block back? | `Error::Reason::kNodeAwaited` | Never |
| What must come back before a disk opens? | `Disk.loss_facts` | If a host of 0.8.4 wrote the loss |
| Does a takeover wait for a log? | `Obstacle.awaits_log` | Likewise |
| Does a drive wait, or has it failed? | `StoppedDrive.awaited` | From a node of 0.8.4 |
| Does a server lack a method? | `Error::Reason::kNotServed` | Once, where a failure is decoded: they are part of the protocol |
| Does etcd await a recovery? Which drive has failed? | `Problem.code`, `Problem.drive` | Never |

A host of 0.8.4 keeps fields that it does not know, so it would leave old facts beside new words. The facts therefore carry a checksum of their words.
New codes of errors were not chosen: every caller that tests for `kStale` or `kDamaged` would have had to learn them.

## Not done

"The command may have been carried out" is still found by its words. It travels in failures, in outcomes and in stored refusals, and through every message that quotes another.
A flag would be dropped by any one of those that was missed, and the command would then claim to have changed nothing. The words fail the safe way.

What etcd, qemu-img, libnbd and setpriv say is read too, where they give no code.
