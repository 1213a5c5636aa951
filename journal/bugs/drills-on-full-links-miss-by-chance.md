# Two drills on full links missed on a quarter of their seeds

**Found by.** The drills `shallow-links` and `narrow-nodes-killed`, whenever a change shifted what their one seed draws.

**How it showed.** `shallow-links` carried 65% of what the links can on 3 seeds of 8. `narrow-nodes-killed` missed on 2 of 8, once in fairness and once in light disks' p99.

**Causes and fixes.** There were three, all in the system.

| Cause | Fix | By itself |
|---|---|---|
| Logs are dealt host by host. If two of three hosts took the same two logs, the last had one free log left, and overloaded another | A log that needs all the remaining hands to reach its share is dealt first | `shallow-links` meets its targets on 12 seeds of 12 |
| Two hosts of one log could have the same spare, which then inherited both | A spare is preferred that stands in for none of the hand's logs yet | No miss in fairness on 12 seeds, but 3 in p99 |
| Destage filled the links, so nodes were called slow. Hosts then gave up the segments that they were sending, and sent them elsewhere, while the first bytes still crossed | A segment is given up for a slow drive, and no longer for a slow link | The three seeds that missed go from 0.53 to 0.63 s to 0.27 to 0.36 s |

**Wrong guess.** The turns in which disks regain their second copy. Counting batches by the second showed ten destages for each turn: the logs reach the fill at which they
ask for destage some seconds after the drill's kill.

**Tried.** One batch at a time on a host whose writes queue also met the bound, at 0.33 to 0.45 s. It would slow destage in every real overload. A slower pace for bulk data
showed nothing, since the simulator ignores the pace.

**Cost.** Some hosts change logs once when the managers are upgraded. A segment on its way to a node whose link turns slow is waited for.

**Test.** `LogDeal.TheLastHostIsNotLeftWithOneFreeLog`, `LogDeal.TheHostsOfALogThatFailsGoToDifferentSpares`, and the drills.
