# A large zeroing that was refused had zeroed its whole blocks

**Found by.** Recorded during development, and shown on real processes by an independent tester, a model.

**How it showed.** In a full pool whose zeroings' reserve was used up, a zeroing over 256 KiB that began inside a block got ENOSPC, and its middle read as zeros.

**Cause.** It went as three records, the middle first, since that may be what makes room for the ends. Each could be refused by itself.

**Fix.** The choice is made before anything is numbered. If the middle frees a block of the disk's own for each end that must be stored, the request goes in
parts as before, and no later part is refused: an end waits for the cleaner, and if no room comes it goes in anyway, once the middle is destaged. Live data
does not grow by that. Otherwise the request is one record, which is taken or refused whole.

**Wrong turn.** The last round saw only two choices, to refuse first or never to refuse the ends. The first stops guests from freeing space, and the second lets
ends take room without bound. But those are different requests, and a look at the map tells them apart.

**Cost.** A lookup in the disk's own map, only when room is short. A large misaligned trim of what a snapshot keeps is now refused whole, where it hid its middle.
Requests that are in flight together can count the same own blocks, so they can overdraw by 8 KiB each.

**Test.** `FullPool.ALargeZeroingIsDoneWholeOrChangesNothing`, `FullPool.AZeroingThatFreesBlocksGoesOnWhenNoRoomComes`.

## Can every trim go on?

Promise 5 first said so, and 0.4.0 put it under an assumption that covered whole blocks too. That was wider than the code needs, and is gone: whole blocks go on until
their records threaten the margin, also after a node's loss. No system can keep the first wording. Each of any number of clones may zero any subset of its
image's sectors, which frees nothing, and must be told apart from all other subsets: a bit for each sector of each clone, in a pool that has no room.
