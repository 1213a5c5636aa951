# Managers after an outage

Draft A was a commit that was squashed into 3f3b421. Only that can be checked out.

## The problem

After every process was killed in a storm of 900 desktops, etcd was back within seconds, but managers missed pings for ten more and
snapshots failed ([checking.md](checking.md#rehearsals)). Pacing `disk info` had cut the failures from 80 to 9, so I expected more retries of that kind,
or the cost of throwing so many errors. Both guesses were wrong: unwinding was about 2% of a profile.

## The cause

The profile was of two managers, with 900 desktops of 31 hosts, a kill of everything 2 s into the boot, and etcd started last. From etcd's return, two thirds of the
samples were in `libcrypto`, which worked on certificates. Each desktop had asked for `status`, to find its host's socket. Each `status` asked all three members of etcd whether they were up, and
each request in flight has a connection to itself. So there were thousands of handshakes on the thread that answers heartbeats.

| Option | |
|---|---|
| Have the storm ask once | Not built. Any crowd of monitors or scripts would do the same again |
| Limit the connections to etcd | Not built. Commits would queue behind the questions |
| Keep the last answer for a second | Not built. People stop a machine on the word `ok` |
| **Askers share the next answer** | `Shuttle` gives each the result of a run that began after it asked. One roll call runs at a time, and four reports, so that a few askers do not wait for each other |

| One run each, on a busy machine | Before | After draft A |
|---|---|---|
| Cores busy in each manager once etcd is back | 0.5 to 0.7 for 4 s, when the watch ended | 0.3 to 0.5 for 2 s, then 0.2 |
| From etcd's start to the first write | None in 8 s | Under 4 s |
| Commands that failed | At least one | None |

## Patience

A run on seven machines showed a second fault. A command's 10 s began at its first failure, so the outage used them up, and the first missed ping of a working manager
ended it. They now begin again when a manager with etcd answers, twice at most, so that a cluster that keeps failing still gives an error.

## A manager with another key

A node or host exited if the first manager that it called refused its key. Its own key may be wrong, or that manager's, and a handshake cannot say which.

| Fatal if | |
|---|---|
| Never | A mistyped key would look like an outage |
| All managers refuse | With one manager down, so would a wrong key |
| **Most refuse, the rest do not answer, and none has ever accepted** | A process that has once been accepted never stops for this. With one manager, a stray at its address still stops a starting process |

Commands follow the same majority.
