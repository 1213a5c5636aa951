# Metadata that was put back from a copy was served in silence

**Found by.** Recorded in the manual as a limit, and shown by an independent test, by a model.

**How it showed.** With etcd's folder put back and every process restarted, reads gave older bytes, even of later writes, and
health was `ok`.

**Cause.** Going back was seen only from a new cluster id, or from what a running process remembered.

**Fix.** See [../lineage.md](../lineage.md). Each drive remembers the store's last state, and compares before it registers or
reads anything else. Unless a backup was restored, no disk opens until `resume-deletion`.

That left the last second unnoticed. So now a manager answers a commit only once drives in `copies` failure domains have noted its
revision. Commands, new epochs and the release of log records all follow a commit's answer, so one place covers them.

A second gap came from reading the code: a manager that was rolled back together with etcd, under running nodes, served the old state
until a node next looked. A starting manager now asks the nodes what they remember before it records its start.

**Cost.** A read of etcd each second for each drive, and a commit at each manager's start. Each batch of commits waits for a read of
etcd by its manager, and a 4 KiB write on two of three nodes. No guest's request waits for a commit, except behind a takeover or a group snapshot. If too few nodes answer, one batch waits
2 s, and those nodes are then not waited for until they answer again. A manager starts up to 0.5 s later while a node is frozen.

**What that left.** A command that is given while no node answers is known only to etcd. The first remedy was to refuse every command while the nodes are down.

That remedy was built and taken out. A commit to a disk's record was answered only once some node had noted it. With every node frozen, `disk create` then never succeeded (it was stopped after 120 s),
so nothing confirmed was lost. But it also stopped for a manager that was only cut from the nodes: `HoldsUpOnlyOneCommandWhileNoNodeAnswers` failed. Destage and takeovers make the same
commits, and need no more than a manager and etcd today. Exit status 3 in place of the wait would fail a storm's clones outside an outage, against promise 9, and lose the same change.

**Test.** `tests/unit/host/put_back_metadata_test.cc`, `tests/unit/meta/lineage_test.cc`, and `tests/cluster/test_restore.py`:
`test_a_folder_that_was_put_back_serves_no_disk_unasked` and `test_a_folder_that_lacks_only_the_last_moment_is_noticed`.

**Tried.** On paper: sending the revision with releases, renewals and deletions, and having the node wait. That is three protocols, puts a drive
write before an epoch's first append, and misses commands. Having each node read etcd when it is asked was built first, and
[slowed failovers](a-frozen-member-delays-the-nodes-notes.md).

## A command that no node has noted

The objections above were to holding up *commits*. Only the operator's answer needs to be true. So the command line asks for a note with each change to a disk or a snapshot. After the command, the manager reads the
store's revision, since a host may have committed through another manager, and tries for 3 s to have nodes in `copies` domains note it. Otherwise the command exits with 3, and says why. Commits, destage,
takeovers and a storm, which promise 9 covers, are as they were.

Commands that exist for nodes that are gone ask for no note: those about nodes and hosts, `resume-deletion`, and the attaches, detaches and temporaries by which one reads what is left. Losing one changes no disk's contents.
A cluster with fewer domains than `copies` needs only those that it has.

A separate call after the command was dropped on paper: a manager that died between the two would turn a success into status 3.

**Cost.** A read of etcd for each command, and one more round of notes if others have committed since. With too few nodes a command takes 3 s or more.

**Tests.** `PutBackMetadata.LeavesACommandOpenUnlessTwoNodesNoteIt`, and the case of `test_a_folder_that_lacks_only_the_last_moment_is_noticed` with every node frozen, which had been expected to fail.

## The nodes that know better start late

This has [since been fixed](old-metadata-is-served-until-a-late-node-starts.md).

Every node notes the store once a second, and only three note each commit at once. If a copy lacks only that last second, or the other nodes were down, it is served until one that knows better starts.
A blank pool can be recorded in that time too.

**Tried, and taken out.** A manager that had started let no disk's record change until fewer than `copies` domains had a node that did not answer. Those that answer then include one that noted the last commit.

| With that gate | Result |
|---|---|
| Five nodes, old metadata, and the three that know better still down | The disk stays shut: the bug is gone |
| The other tests of `tests/unit/host`, one seed each, and 100 seeds of the simulator | All pass |
| Five nodes, sound metadata, and two that do not return from a power cut | Not even a new disk can be made |

The last breaks the promise that disks open with any two nodes in different domains. On a large site, two dead drives in two racks would keep every desktop down after each power cut, or restart of the managers, until an operator
removed them. No test had covered that. One does now.

To a manager the first and last rows look the same: some nodes are silent, and those that answer agree with the store. For any two nodes to be enough, all but one would have to note every commit before it is answered.

| Other ways, on paper | Why not |
|---|---|
| Wait for all nodes that are up, at each commit | Every commit waits for the slowest drive of the site, and it still misses the first row, where the others were down |
| Name the noting nodes in the store, and wait only for those | The same refusal, for fewer pairs of dead nodes |
| Lift the gate after 30 s | Nodes that are later than that are the case in question |

**Tests.** `PutBackMetadata.ShouldNotBeServedBeforeANodeThatKnowsBetterHasStarted` is expected to fail. `IsNotSuspectedAfterAPowerCutThatLeavesTwoOfFiveNodesDown` is the one that the gate failed.
