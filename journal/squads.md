# Hosts that warm an image fetch it from each other

Drafts A to C, lettered as they come in this entry, were commits that were squashed into 3f3b421. Only that can be checked out.

## The problem

A patched image is released to 400 hosts with one `image warm`. Each wants the same 470 MiB, so the nodes send 188 GB. I had
reasoned that twenty nodes do that in 8 s and that peers would need a directory of who holds what, and had built nothing. Both
halves of that were weaker than they looked: a small site has three nodes, and no directory is needed.

## Options

| Option | |
|---|---|
| Every host fetches from the nodes | Built first: draft A is the last commit in which `image warm` does only that. It remains as the fallback |
| A directory of who holds what, as in a torrent | Not built. At the start nobody holds anything, and that is the only moment that matters |
| A chain or a tree of hosts | Not built. One slow host holds up all that are below it |
| Each stretch has one owner among all hosts, by a hash | Not built. The nodes would send the set once, but 400 hosts would make 160,000 connections |
| The same within squads of 16 | Built, in draft B |

An owner is a cache that reads through. Its 15 partners ask for the same stretch at about the same time, and take turns at one
lock, so the first has it fetched and the rest find it in memory. A host that is warm already serves from its memory or its file.

The command knows which hosts it is warming, so it deals the squads and sends each host the addresses of its own. Hosts that
fetch unasked, when a clone is attached or when they are quiet, still go to the nodes. In the first case their guests are about to
need the thread, and in the second nobody is waiting.

16 is a choice, not a measured optimum. With it, 25 squads need about as long from 20 nodes as a host's own link needs for the set.

## In the simulator

`build/bench/warming/warming --nodes N --squad 1|16`, at draft B: 400 hosts, every link 1 Gbit/s each way, and a set of 32 MiB that
is spread over an image of 1 GiB. The set is small because one process holds all 400 copies. One seed each.

| Nodes | From | Time, s | Nodes sent, MiB | Each node, of the mean | Hosts sent, MiB | Each host, of the mean |
|---|---|---|---|---|---|---|
| 20 | Nodes | 8.7 | 12,855 | 0.80 to 1.17 | 30 | |
| 20 | Squads | 1.1 | 806 | 0.80 to 1.17 | 12,058 | 0.84 to 1.19 |
| 3 | Nodes | 43.0 | 12,879 | 0.90 to 1.08 | 53 | |
| 3 | Squads | 3.0 | 807 | 0.90 to 1.08 | 12,059 | 0.84 to 1.16 |

The busiest node's link alone would need 6.3 and 39 s without squads, and 0.4 and 2.4 s with them. Up to a second of each time
goes on hosts hearing of the image.

Nodes share the work as evenly as the image's segments lie on them. My first run had an image no larger than its set, so eight
segments, and three nodes sent 0.63 to 1.48 of the mean. That measured the benchmark.

## On real processes

`bench/warming.py --hosts 48`, at draft C: three nodes that can each send 1 Gbit/s, a set of 64 MiB, and a guest that reads from the
nodes meanwhile. One run, on a busy 32-core virtual machine.

| From | Time, s | Nodes sent, MiB | Each node, of the mean | The guest's reads: median, longest, ms |
|---|---|---|---|---|
| Nodes | 11.8 | 3,094 | 0.98 to 1.04 | 2.1, 52 |
| Squads | 1.9 | 194 | 0.98 to 1.02 | 1.1, 33 |

## What could go wrong

- A member that is frozen, gone or of an earlier release costs the others one wait of up to 5 s. Its share then comes from the
  nodes, and it is tried again after a growing pause.
- Seals bind a block to its address, so a member's bad memory cannot spread. They do not tell two histories of the metadata apart.
  So a request names the random id of the image's record, as a chunk of the file does, and a member that knows another refuses.
- A member that is slow but answers sets the squad's pace for its sixteenth. I left that: its lateness cannot be told from that
  of the nodes behind it, and leaving it then would load them more.
