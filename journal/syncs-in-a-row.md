# Syncs in a row: short-lived managers and slow pools

## A clone that got nowhere

`test_commands_take_effect_once_while_managers_are_killed` failed once, on a busy disk. `dev start` returns when a manager listens, and the test then kills the other,
so a manager has about 0.35 s to start and get on with the command. Receipts do keep what a batch has made. But before its first piece a new manager needed its start,
an era (with a ticket, if its calendar was unused), an empty commit for a certain read, and a ticket, and three waits for the nodes' copy.

We guessed that the nodes' copy was the cause. A FUSE layer that delays each sync of etcd and the nodes showed that 0.8.4 has the same cliff. These are single runs of `clone --count 300`, in seconds, on a loaded machine.

| Delay of a sync | A manager's life | 0.8.4 | Before | After |
|---|---|---|---|---|
| 30 ms | 0.7 s | Exit 3 after 68 | 16.8 | 2.7 |
| 20 ms | 0.35 s | | 1.2, 6.3 | 1.5 to 2.1 |
| 28 ms | 0.35 s | | Over 14 | 1.6, over 14 |

Now an era is one plain put, a ticket does not wait for the copy, a batch uses plain reads, and a manager that is starting holds a read until it can answer. Their gains were not measured apart.
Putting off the cleaner's first round by a second showed no gain, and was dropped.

**The margin is still narrow.** With 24 ms, one `snapshot create` took over 14 s. Any attempt needs a start, an era and a commit within one life, and the test's pace does not slow with the disk.
Left to try: pieces with no ticket, and waiting for the copy only before a command's answer.

So the test was wrong in one respect: it demanded progress however slow a sync is beside a manager's life, and no system that commits can give that. It is replaced. The commands, the kills
and the assertions are the same, and so is the pace until one command has met ten kills. Each further life is then eight of the drive's syncs longer than the last. Progress at a fixed pace is judged by
`ShortLivedManagers`, in virtual time. Moving the test's files to memory was the other way, and would have hidden what real syncs do to every other test.

## No opening while pools take seconds

There were two causes. A manager forgot what a node had whenever a call to it timed out, so two slow nodes were seldom known to have a revision at the same time.
And a commit that was sent again waited for etcd's latest revision, which kept moving. It now waits for the revision at which it was applied, if its first key still shows that.

| A write of the pools | An opening, in writes, on eight seeds of the simulator |
|---|---|
| 2.5 s | 1.8 to 2.8 |
| 5 s | 1.4 to 2.5. It had taken 52 s, 56 s and over 180 s |
| 10 s | 1.2 to 5.2 for a client that waits. One that hangs up after 20 s took about 30 on two seeds |

What is left has `SlowPoolsOnEverySeed.ShouldDelayItNoMoreWhenAWriteOutlastsTheManagersPatience`, at 10 s, and `SlowPools.ShouldSoonLetInAClientThatHangsUpAndTriesAgain`, at 30 s. Nodes then pass for stalled and sound by turns, and each turn is a new epoch, whose commit the client's leaving and its next opening wait behind.

The same happens at 5 s, more rarely. Of 200 seeds, `SlowPools.DelayItNoMoreWhenAWriteTakesFiveSeconds` fails on five (7, 83, 99, 115 and 119), and `…WhileOtherRecordsKeepChanging` on 112.
In the two that were read, the opening's second commit waited two and a half writes for the copy, while another disk changed its epoch. So a change of timing may fail one of the three seeds that run. It is not mended.
