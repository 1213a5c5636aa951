# Fixes since 0.9.0

Independent tests of 59fee70d, by models, found about a hundred bugs. Each fix has its file in [bugs](bugs), and each open bug its row in [the known issues](../docs/known-issues.md).

| Family | State | Still open, by known issue |
|---|---|---|
| [Recovery](voters.md) | Fixed in the ordinary cases | 91, if every manager that knew is lost too; 90, 174 |
| Repeats of a call, and names kept as identity | Fixed | |
| The cluster's key, quotas, limits and erasure | Fixed | 101, 102, 159, 161, 171 |
| [The second site](one-holder.md), and rot in the bucket | Fixed in the ordinary cases | 169 can still give an older point, in two narrow cases; 44, 77, 133 to 138, 163, 164, 167, 168, 170 |
| A VM's disks | Fixed. The simulator's own guests still have one disk | 98, 126, 155, 156, 158 |
| [Last copies and late writes](last-copies-left-open.md) | Three fixed, one tried and failed, three staged. 89 has since been narrowed | 9, 87, 88, 89 |
| Flattening | Fixed | 123 |
| [The storm past its knee](bugs/a-node-took-a-want-of-cores-for-a-slow-drive.md) | Fixed | |
| [Many records](many-records.md) | No longer the square, and a full pool can be emptied. The targets for time are missed, at a quarter of the site | 93 to 95, 121, 160 |
| One closed port, a well-filled pool, slow metadata, wrong figures | 124, 145, 150 and 152 are fixed. The rest were not reached | 103 to 120, 122, 125, 144, 146 to 149, 151, 153, 154 |
| Found during the work on speed | Open | 175 gives old bytes, and 178 a wrong cause; 22, 172, 173, 176, 177 |

About half of the rows have no test. What serves only 0.8.4's programs has not been deleted.

## What new testers found

Three tested 0.9.0 in parts that nobody had tried, and found 22 bugs, with no lost write. Five more then tried to break the fixes, and found 23, many of them bred by a fix.
Recorded runs of the new code had 771,093 acknowledged writes and 347,820 reads under faults, with none lost or wrong. Two of those eight runs were of 658eddcf.

## The finders' scripts

At 658eddcf, 71 were run, and 65 pass. Those of bugs that were not reached were mostly left out.

| The others | |
|---|---|
| Three | Their bugs were open: 136, 137 and 145. The last has since been fixed |
| The rehearsal after which a standby never follows | Its set-up backs up a copy, which is now refused. `test_holders.py` has the case |
| The device that a broken migration leaves | It still shows, since the script's worker never exits. It passes once that does |
| Ten hung agents | It waits for a guest that is no longer frozen beside ten others, and was not run again |

## What the fixes cost a storm

480 synthetic desktops, with clones and snapshots, for 10 s on eight cores of an idle 32-core EPYC VM, with files in memory. The two took turns, and every read was checked.

| Four runs each, in order | 59fee70d | 658eddcf |
|---|---|---|
| Write p99, ms | 28; 8.7; 6.5; 6.9 | 8.8; 7.1; 6.5; 7.2 |
| Read p99, ms | 27; 8.7; 6.8; 7.2 | 8.7; 7.4; 6.5; 7.4 |
| Hosts' CPU for a request, µs | 71 in each | 70 to 71 |

They are level. Keyed calls, migrations, limited guests and mapped devices gained steps, and were not timed.

## New formats

| Format | First commit |
|---|---|
| Level 8, and version 11 of the cluster's record | 35ecf0ed |
| Voters, and what a node keeps of a dropped copy | 149db4c3 |
| Holders and generations in the bucket | 08428b5f |
| Keyed calls' attempts, and answers in pieces | aa57d62e |
| A small point's marker in the bucket | d7546925 |
| An overflow's repeated first block, and skipped logs in a release | 0d9e7baf |
