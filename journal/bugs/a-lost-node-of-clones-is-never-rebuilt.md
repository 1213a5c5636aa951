# A lost node of a half-empty pool of clones was never rebuilt, and nothing warned

**Found by** a field test on real processes, by a model.

**Cause.** A clone's segments go to the group of its host's two first-choice logs. With about one host to a node, a node is in one or two such pairs, so one group held half of its data, or all.
A move takes a whole group, and no one node had that much free. The warning added up all nodes' room as if groups could be cut, and took away one drive at a time, counting the room on that machine's others.

## The fix

| Part | What it does |
|---|---|
| A limit | A group is at most 1/(4(*n* − 1)) of a pool, and 1/64 from 17 nodes. Managers make a *sibling*, with the same nodes, before the limit, and views tell writers to pass over the full one |
| Splitting | The cleaner empties segments of groups that are over twice the limit, or that must move and fit nowhere |
| Making room | While a missing copy fits nowhere, other groups move to the emptiest nodes |
| The warning | Takes a machine away, and places its groups with the plan's own `find_home`, the largest first |

## Options

| Question | Option | Verdict |
|---|---|---|
| How do writers learn that a group is full? | A flag in its record | No. A change to the record fails every destage in flight to that group, and is a stored form |
| | Each group's bytes in the view | No. They change all the time, and groups are sent only when they change |
| | A bit for each group in the view | Chosen. It is a hint, needs no level, and goes when the cleaner shrinks the group |
| What if all of a pair's groups are full? | Send the data elsewhere | No. It would be sent twice, in a storm |
| | Let the group grow until its sibling exists | Chosen. The limit never changes which nodes get a segment, and the deal of logs ignores siblings, so no host changes its logs |
| Which pairs get siblings? | Those in the deal | No. Spares and older deals write too. Any set of nodes whose groups are nearly full gets one |
| How is a large group split? | By a hash of the segment's name, in the record | Not built. It would copy once and not twice, but every reader and each node's index would need it, and so level 3. A pool with a node that cannot be rebuilt should not have to restart its nodes first |
| | By the cleaner | Chosen. Orders are as they were, so only managers need be new |

The record of the cluster changes whenever groups are made, and managers then read their listings afresh. So when one set of nodes is three quarters full, all that are half full get their sibling in the same commit.

## Numbers

`bench/rebuild.py`, one run for each cell, with pools of 128 MiB. The fullest node is killed, and given 60 s.

| Nodes, hosts | Fill | 0.6.0 | Now |
|---|---|---|---|
| 16, 8 | 55% | 68 MiB left, no node took any | All rebuilt, by 12 nodes |
| 12, 12 | 68% | 25 MiB left, 3 took some | All, by 11 |
| 10, 10 | 68% | 42 MiB left, 2 took some | All, by 9 |
| 8, 8 | 68% | All, by 4 | All, by 7 |

None of these had a warning. [../../docs/space.md](../../docs/space.md#room-for-a-rebuild) has the runs near the limit. Two pools that 0.6.0 wrote, and whose managers and hosts were upgraded after the loss, were rebuilt too: 16 nodes at 55%, and 10 at 68%.

The plans alone were run for forty nodes of 6 TiB in twenty pairs. At 96% of what guests may fill no group was over 96 GiB, there was no warning, and 38 nodes shared a rebuild.
Filling it to 90% twice, with other pairs each time, reached the cap of 2,560 groups. Spare groups were then moved to the pairs that needed them, and none passed its limit.

## Wrong guesses

- **That small groups were enough for (*n* − 1)/*n*.** A lost node's only partner cannot take its copies, so the true bound was (*n* − 2)/(*n* − 1): 67% and not 75% with four nodes. Splitting does not help, since it
  frees as much on the partner as it writes there. Other groups must move to the partner. With the usual gap of 5% for that, and before splitting was wired in, four nodes at 71% were left 12 MiB short. The gap is 1% in that state.
- **That the rule could hold of the capacity.** Repair may not use the cleaner's reserve. The manual now says so.
- **That a first test with ten nodes would show the bug.** It passed before writers passed anything over, since they already choose at random among siblings. It now has 16 nodes, and was run against the earlier code.
- **That the whole of an old pool could be upgraded after the loss.** A node that restarts while its partner is down cannot vouch for its copies, and waits for `node remove --force`. That rule stands.

**Not measured.** What splitting costs a storm, and how long it takes at full size.

**Tests.** `GroupSize.*` and `LargeGroups.*` in the simulated world; `LargePool.*` and `FourLargeNodes.*` on plans alone.
