# Takeovers with no wait for a lease, tried on real processes

A takeover no longer waits out the lease of a host that confirms its reads. An attach is the takeover, reads are confirmed by a notice, and an old epoch ends in a turn of its own.
The question was whether any of that loses a write, gives a stale read or lets in a second writer. The tester had written none of it. The machine was crowded, so no time was judged.

| Load and seed | Program | Cluster and faults | Answers | Violations |
|---|---|---|---|---|
| Promises, 301 | bd8b29d6 | Power cuts, and every member of etcd lost | 22,910 | 0 |
| [Stress](stress-0.9.md), 9301 | bd8b29d6 | Hosts are frozen for up to 2.2 s or cut off, while disks move, migrate and are forced. One has `confirm_reads` off | 98,593 | 0 |
| Stress, 9302 | 0e3e918c | The same, with attaches under a live client. The managers, a host and two nodes run 0.8.4 | 89,800 | Three false alarms |
| Stress, 9303 | 82aa762e | The same with no 0.8.4, and with managers cut off | 145,877 | 0 |
| Promises, 303 | 82aa762e | Cuts, frozen processes and a revoked host | 64,106 | 0 |
| Promises, 304 | 82aa762e | An upgrade from 0.8.4 | 54,889 | 0 |
| Stress, 9304 | 314f0040, patched | Killed and wiped nodes and killed hosts, in quick succession | 164,344 | 0 |
| Promises, 305 | 314f0040, patched | Damaged nodes, failed drives and power cuts | 83,809 | 0 |
| Promises, 306 | ba320190 | Racks, and every member of etcd lost | 54,957 | 0 |

The false alarms were refusals of a disk whose client was still connected. The checker had counted a goodbye or a refusal that came afterwards.

**The patch** kept an old epoch open for its whole 10 s, unless a write stalled or another epoch was due. A host has 512 turns divided by the number of hosts, so a small cluster never runs short of them.
No test holds an epoch open like that. The simulator should.

**Not tried:** a clock that stands still, which only the simulator can stage. So these runs show that a woken host answers nothing stale, but a lease that had run out would often have shown the same.

## A read during an upgrade

Below level 7, each read caused a whole renewal, with every disk and its mark. These are single runs of 4 s, with 300 disks on one loop, one reader, and nodes of 0.8.4.

| Host | Bytes for a read | Nodes' µs |
|---|---|---|
| 0.8.4 | 780 | 357 |
| 0e3e918c | 29,566 | 3,203 |
| 314f0040, which names only the disks that wait | 630 | 213 |

## Promise 4d

Two readers now keep a snapshot open while its removal is tried without force. The four runs of that load above that were no upgrade judged it 277 times.
With a wrapper that adds `--force` to each removal, a run of 40 s found three violations in four checks. One of 12 s found none, probably since it had little but its opening power cut and kill, and a silent host excuses a removal.
Nothing judges yet that a snapshot is refused only while it has a reader.
