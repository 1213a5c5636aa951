# Running beside 0.8.4 alone

## The problem

While a program of 0.6.0 ran, every host opened disks by their plain names, and an upgrade from before 0.8.0 wrote guests' blocks unencrypted.
Those modes kept known losses open, and some forty branches on the cluster's level served only them. But a cluster of any release that is
stopped whole must still open, and its records look the same as those of one that runs.

## Telling a stopped cluster from a running one

| Option | Verdict |
|---|---|
| Refuse by the level on record | Refuses the stopped cluster too |
| A flag by which the operator says that all is stopped | A wrong answer is believed |
| Call every address on record | A new program listens at the same address before it registers. Only the wording of an error would tell them apart |
| A new byte in the handshake | The simulator has no handshake, so nothing cheap could test it |
| Listen for heartbeats of the boots and sessions on record | Chosen. Every release sends them several times a second, and a new program has a new boot or session |

So a manager that finds a level below 6 lets no read or commit through for the 3 s in which programs reconnect. If it hears an old program it
exits, having written nothing. Otherwise the level is 6 from then on. A program that was only paused is refused when it is heard.

Nodes and hosts need no such wait. A new manager never gives a level below 6, so they exit if their first view has one. They look after
registering, since a first view waits for the nodes to register: looking before would add 3 s to every start of a whole cluster.

The first idea was to run as before until an old program was found. The manager would then have recorded a start, with checksums that
0.6.0 cannot read, in the cluster that it was about to refuse.

## What went

The writer of plain blocks, `Disk.plain_term`, the probe that told 0.5.0 from 0.6.0, unrecorded tokens, the checksums' waiting for a level, and
the wait of encryption for a keystore. Readers and converters stay.

The simulator can no longer make plain blocks, so its upgrades go from level 6 to 7, and the conversion is no longer run under its faults.
The cleaner's and nodes' unit tests and the stored clusters still cover it.

## Tried against real programs of 0.6.0 and 0.8.0

On one machine, with two managers, three nodes and two hosts of each release in turn. One process was stopped and started as the new program.

| New program | Exits 1 with the step, after |
|---|---|
| A host | 0.1 s |
| A node | 5 s |
| A manager beside an old one | 0.1 s |
| A manager with only old nodes and hosts | 0.3 s |

The old program then took its place again, and health was `ok`. Stopped whole and started with the new program, both clusters read every byte right.
No test repeats this, since only 0.8.4 is built for the tests: stand-ins play the older programs.
