# A low limit outlasted its cause while a node was away

**Found by** an independent test of [the limit on short file systems](room-was-kept-back-that-file-systems-did-not-have.md), by a model. That fix had brought it in.

**How it showed.** Three real nodes shared a file system of 900 MiB. Another file took most of it, a node was stopped for maintenance, and the file was removed.
A guest's writes then waited at 124 MiB until the node was back, with 480 MiB free. 0.9.0 took all 200 MiB.

**Cause.** During an absence the limit rises only to what the other nodes could rebuild among themselves. For two of three that is nothing, so the low limit stayed.

**Fix.** Where the others are too few to tell by, the absent nodes that have copies count too, as they last reported.
They do not count otherwise, or guests would get the room of a new node that is to replace a dead one.

**What is left.** A manager that started during the absence does not know that node's size, and keeps the limit.

**Test.** `KeptRoomOfThree.AndSoTheyDoWhileANodeIsAway`.
