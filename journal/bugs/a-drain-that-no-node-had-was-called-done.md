# A drain that no node had was called done

**Found by** reading, by a model. It was most of known issue 90.

**How it showed.** With the nodes down, `node drain` exited 0. etcd was then lost, and the recovery undid it.

**Cause.** All commands about members were let off the copy, since some of them are how an operator brings the nodes back.

**Fix.** Only those are let off. `node drain`, `host drain` and `disk detach --force` take effect and exit 3, as other commands do.

| Option | |
|---|---|
| Keep the changes in the managers' memos, and replay them | Managers share their machines with etcd, so the usual loss takes both |
| Exit 3 for removals too | Of two lost nodes, the first cannot count until the second is removed, so no script would get that far |
| Wait for the copy in every attach and plain detach | A read more for each desktop. Undone, they give a name that does not open, or an idle owner |

**Cost.** Those three take 3 s longer to answer while the nodes are down. A forced detach makes one more read.

**What failed.** `node replace-drive` then gave up at its drain, where it used to wait for the nodes: `test_the_old_drive_stays_while_it_is_needed_and_the_command_can_be_repeated` showed it. It now goes on if the drive is draining.

**What stays.** `node away` lapses anyway. Removals, `node replace`, `start-without` and `resume-deletion` must succeed with no copy, and then nothing but etcd has them. Undone, each leaves the cluster waiting again for what it waited for before.

**Tests.** `ADrainThatNoNodeHasIsNotCalledDoneAndThenLost` and `OrdersThatNoNodeHasTakeEffectAndAreLeftOpen`. The simulator no longer repeats a drain that a recovery has lost.
