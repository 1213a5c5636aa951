# A node that is restored with its memory forgets a fence

**Found by.** A model's reading of the assumptions. It has not been staged with a virtual machine.

**Cause.** Fences live in memory, and a restart makes up for their loss with a new boot id. A node that is resumed from a snapshot keeps its boot id, and has unsaid its promises.

**Narrowed.** A process numbers its heartbeats. Each manager answers with the highest number that it has had for that boot. A node that is told of one which it has not yet sent exits, and its service starts it again.

- The node judges, and not the manager. To a manager, a heartbeat that the network held up looks like a number that has fallen.
- The whole process exits, since all its memory is suspect.

**What remains.** The time until a manager answers the node's first heartbeat. And nothing is noticed if every manager has restarted since, or is out of reach until the node's count has caught up.

**Test.** `Assumptions.ANodeWhoseMemoryWentBackStartsAgain` fails without it. The simulator cannot rewind a process, so the test sends the heartbeat of the lost future.
