# The trash, resets at a stop, and overlays

A model that tried 0.6.0 as a provider's operator found no undelete, no protection, no reset at logoff, and that a 1.2 MiB overlay became 497 MiB on import.
The options below were weighed, not built, so they have no figures.

## The trash

It is off until an operator sets a time, since programs expect `disk rm` to free room, and a promise says that the pool then empties.

| Option | |
|---|---|
| Keep a hidden snapshot, and remove the disk | A snapshot needs a disk. The restored one would also have another id, and so another key |
| Detach, and then hide the record | A detach waits for room in the pool, which a removal may not |
| Stop the owner as for a removal, and commit a new name in place of the deletion | Chosen. The owner takes the disk back, log and all, as after any refused command, and managers detach it later |

The new name ends in " (in the trash)", which no valid name does, and has no entry among the names. So no command or client needs a check against it.

A disk in the trash counts in its tenant's quota. The first plan was that it should not. But then a tenant could fill the pool by making and removing disks, and a restore could be refused.

A snapshot's protection was first a field of its record. But snapshots are ordered by their records' revisions, so protecting one would have made it the newest. It has a key of its own.

## Resets at a stop

A host sees the same when a VM shuts down, is saved or has migrated: a goodbye, and an exit. A wrong guess destroys a user's session, so hosts and managers do not guess. libvirt's hook knows which it was, and other platforms say `disk stopped`.

| Option | |
|---|---|
| Reset at the stop | Nobody reports the stop of a machine that dies, and the next user gets the last one's disk |
| Reset at the next boot | Always right. But the data stays overnight, and 9,000 resets fall into the boot storm |
| Both | Chosen. A boot resets only if the record shows that a VM has had the disk since its last reset, so most boots do nothing |

Word of a stop may come late, after the next run has been saved. So the host and the manager each refuse if the record shows a VM other than the one that the word was about.

## Overlays

Copying only the clusters that the overlay allocates would be quickest. But nothing in a qcow2 file proves that the snapshot is its backing file, and a wrong one would give a wrong disk in silence.
The import compares the whole image with its new clone instead. That reads the base's data for each overlay, and stores 4 KiB for a change where the overlay had 64.

## Extending a pool

`clone --count` skips names that clones of the same snapshot have. Trying the whole list first, and filtering it after a refusal, would save a read. But a command that is sent again
would then meet the receipts of its filtered list with the whole one. So the list is filtered first, at the revision at which the command began, and is the same in every attempt.
