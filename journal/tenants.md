# Tenants: names, quotas, shares and bills

A model that tried 0.6.0 as a provider's operator could not keep customers apart, cap them or bill them. This is how each of those was
built. Figures from real processes are single runs on ten cores of a shared machine, with files in memory.

## Names

A disk's stored name is `TENANT:NAME`, so hosts, pins, attachments and the libvirt hook needed almost no change. The command line adds and strips the prefix
in one place, by the names of the messages' fields. Doing it in each command was rejected: a command that forgot would act on `default`'s disk of the same
name. The convention has the same hole for a request with no name in it. `snapshot rm-each --all` was such a one, and needed a case of its own.

A backup's label holds the base's local name, and a host resolves it in the tenant of the export. That one rule makes backups portable and refuses a diff
against another tenant's snapshot.

## Quotas

etcd compares revisions of single keys. It cannot add, and commits that write one key cannot share a batch.

| Option | Verdict |
|---|---|
| One counter, written by each commit | Not built. 2,000 clones are 69 commits, which would go one by one, and small calls would mostly retry |
| Many counters | Not built. Every path that removes or shrinks a disk would have to refund, and a missed one would stay wrong for good |
| Rounds (`quotas.h`) | Chosen. Room is counted from the disks' records, managers take parts of it into memory, and a commit only expects the tenant's record. Nothing is refunded: a new round counts again |

The same expectation closes the race between `tenant rm` and a create.

`bench/quota.py` makes 2,000 clones, and then has 48 clients clone and remove disks of one tenant through three managers' API:

| The quota leaves room for | 2,000 clones | Calls a second, at first | Now | p99 now |
|---|---|---|---|---|
| No quota | 0.30 s | 416 to 422 | 532 | 0.35 s |
| 10,000 disks | 0.31 s | 394 to 526 | 460 | 0.37 s |
| 200 | 0.37 s | 390 to 448 | 377 | 0.47 s |
| 50 | 0.32 s | 296 to 299 | 316 | 0.87 s |
| 10 | 0.33 s | 107 to 118 | 223, of which 41% are refusals | 2.0 s, from 3.0 to 3.6 |

Runs differ by a quarter. At first a manager that lacked room ended whichever round was current, so managers failed each other's commits, and the quota never even
filled. Now it ends only the round that it found empty, after 15 ms, and takes room for all who wait. The three were not measured apart.

The target of 1,000 calls a second is missed here even with no quota, and 96 clients do no better: one of etcd's threads is always busy, while managers use a third of a core.
Against the simulator's store, which has no such limit, a quota with room for 200 keeps up with 1,000 a second.

Snapshots are limited for each disk, not for each tenant. Hosts commit most of them, and a disk's record already orders its own. The order names the
writable layer at which the manager counted. At first the host refused with `kStale`, which a manager takes for an open outcome, so a plain refusal sometimes
exited with 3.

## Shares

A log grants every disk the same share, so 100 hogs got 50 times what 2 did. Now renewals carry each tenant's load, and the log answers with a boost for
the tenants with fewer busy disks. Three other designs were dropped on paper:

- **Summing at the managers.** A tenant with 2,000 hogs over the site would give another's two a boost of 1,000 on their three logs, and starve its own disks there.
- **Scaling the large tenant down.** The governor's bounds assume that some disk writes a whole share. With many idle tenants it would have to raise the share past them.
- **Counting only disks that wait.** A hundred disks just under the share would count for nothing. So each counts for the part of its share that it uses.

| `bench/overload/run tenants --log-mib 256 --settle 20 --seconds 25 --memory-mib 256` | 0.8.0 | Now, three runs |
|---|---|---|
| What 2 hogs write, against another customer's 100 | 0.02 | 1.00 each time |
| All writes, MiB/s | 47.2 | 46.6 to 47.3 |
| p99 of a third customer's light disks, ms | 2.4 | 1.3 to 2.3 |
| The worst second's writes, from the mean | 5% | 19%, 39% and 48% |

The last row misses its target of 25% in two runs. Both tenants swing together, so the share itself does. The guess was that two fast disks release the log
in large lumps. That explains only a part: the same disks in one tenant with a weight of 50 gave 11% under 0.8.0 and 22% now. The rest is not explained.

In the simulator (`drill tenants`, three seeds) tenants of 100, 2 and 12 hogs with weights 1, 1 and 2 write 1 : 1.00 : 2.00, and together 96% of what the pools take.
A cluster with one tenant sends nothing more, and a request that need not wait runs no new code.

### Full links: tried, and taken out

If the nodes' links give out before their logs fill, there are no credits, and each disk gets the same: 3 hogs write 0.03 of what 100 do. 2ec763f5 has a log grant
a share while several tenants use it and most hosts' writes queue.

| Variant | 3 hogs against 100 | All writes, of the links (0.935 without) |
|---|---|---|
| From a queue of 30 ms; start at the busiest disk's speed; the usual savings | 0.036: the savings outlasted the brake | 0.93 |
| From 30 ms; start near the mean; savings of half a second | 1.02, but 0.18 on links with endless queues | 0.89 |
| From 80 ms, and giving up if the queue stays (the commit) | 0.03 on three seeds | 0.94 to 0.99 |

A log cannot tell whether writes or reads make the queue. In a storm whose reads overfill the links, even the cautious variant raised the p99 of writes by 8%, 12% and 74%
on three seeds. That is the main job, so 00596685 took it out. [Windows](tenant-windows.md) came later.

## Bills

Each host adds to a record of its own, so totals need no manager's memory and no two writers meet. A commit whose outcome is unknown is dropped, since
too little on a bill is better than too much. Counts are taken from the meters that `top` already reads.

A day of every host's busiest disks would be 115,000 keys on 400 hosts. One manager merges them into 300.

A layer records its tenant. Going by the keys that it names would bill an image's owner for a clone, once the removed image has been merged into it.
