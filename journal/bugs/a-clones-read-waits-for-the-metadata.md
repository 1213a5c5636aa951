# A clone's read waits for the metadata if its host has missed a move

**Found by.** A model's reading of the project's own notes, then shown on real processes.

**How it shows.** A host cannot be reached by the managers while the cleaner moves an image's blocks. Then etcd or every manager
goes down. Reads of the moved blocks wait until they are back, though attached disks should go on. No wrong bytes are given.

**Cause.** The host learns the new places from a notice, or else from the metadata. The old segments are deleted whether or not it
has heard.

**Fix.** While a host has not confirmed a frozen layer's change, nothing of that layer is moved or deleted. Other layers are cleaned as usual. Once the cleaner
is behind it goes on regardless, since a full pool would stop every guest, and this stops only some reads in a second fault.

**Cost.** An image's garbage stays while a host that has one of its clones is out of the managers' reach, or is down with no other to take over.

**Still so.** The read can wait if the pool was short of room, or if the clone was opened within the round that moved its blocks and the metadata went away before the next.

**Test.** `MovedBlocks.AreReadWithoutAManagerByAHostThatMissedTheMove` and `MovedBlocksInASmallPool.GiveUpTheirRoomThoughAHostHasMissedTheMove`.

**Tried.** On paper: keeping a list of withheld segments, which would be wrong after the metadata had gone back; and pausing all cleaning, which lets one closed port fill the pool.

In code: sparing the layer however short the room is. Another host's writes then failed or hung on the first MiB past the room that was left, on 3 seeds of 3, so one cut link stopped every guest. It was taken out.
To have both, the new places must reach the host through the nodes, which know nothing of layers' maps today.
