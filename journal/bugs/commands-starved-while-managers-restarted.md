# Commands starved while managers were restarted in turn

**Found by** CI, in `test_commands_take_effect_once_while_managers_are_killed`: `disk attach` exited 3 after 13 s. A model traced every call and attempt.

**Wrong guesses.** That it was new: 0.8.0 failed the same way in one run of two. That a new manager was slow to open its keys: hosts had theirs in 2 ms.

**Causes.** The test kills a manager every 150 ms. Each lives 250 ms, of which it needs 70 to read etcd. So one could serve nearly all the time, but it was seldom asked.

1. After losing its manager, a command slept 200 ms. That is most of the other one's life, and it fell into step with the kills.
2. A host or node learnt of a manager's death only from its next heartbeat. For up to 250 ms it sent every call to a port that refused it, and backed off meanwhile.
3. The command's 10 s of patience also ran while a manager was working on it. So two restarts over 10 s apart would end any long command.

**Fix.** A command whose connection has gone tries the next manager at once. The time of such an attempt is not counted, up to five times the patience: the command may be what kills them.
A failed call brings the next heartbeat forward, at most eight times a second. Hosts that rest still rest.

| In the simulated world | Create and attach under such kills: mean | Longest of 101 | A host's longest read across a kill |
|---|---|---|---|
| Before | 159 ms | 2,911 ms | 410 ms |
| With no pause | 58 ms | 222 ms | 410 ms |
| And the early heartbeat | 49 ms | 173 ms | under 100 ms |

With those two the cluster test, which is unchanged, passed 30 times in a row on a loaded machine, in 7 to 11 s. It had taken 14 to 38 s.

**Left.** A manager that has just started waits up to 250 ms for a host's heartbeat before it places a disk or cuts a snapshot. Asking the hosts would take a new call, to save that once for each start.

**In 0.8.1** the cluster test passed 32 of 32 on a loaded machine. With lives under 0.1 s, 16 attaches passed in three runs of three. Once managers asked the nodes before they serve, two runs of four had an attach that exited 3.

**Tests.** `RestartingManagers.*` and `LateManager.IsLeftAtOnceWhenItIsKilled`.
