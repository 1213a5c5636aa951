# The targets from 0.6.0 to 0.9.0

Each figure is the latest, and many are of earlier commits than the release, or single runs on a shared machine. The page that is linked has the method. Misses are bold.

## A rack dies

[recovery-of-a-rack.md](recovery-of-a-rack.md), [log-deal.md](log-deal.md), [after-an-outage.md](after-an-outage.md), [light-disks.md](light-disks.md), [scale-runs.md](scale-runs.md)

| | Target | Figure |
|---|---|---|
| The last disk of a lost rack | 3 s | Taken in 2.6 s, **writing in 5.2** |
| The other desktops' longest wait | 100 ms | 38 ms |
| Epochs replaced, over those that must be | 1.2 | 1.0 |
| Hosts that change logs when one joins | 2 | 0 |
| Busiest log over the mean | 1.2 | **1.24** |
| New connections for one `status` | 100 | 40 |
| After a power cut, with 80 hosts: all serve; disks taken | 10 s; none | **11.7 s**; none |
| Desktops damaged when two nodes are lost | Only their own writes | 2 of 32 |
| A light disk beside an overload | 20 ms | **100 ms** |
| The site: write p99 over the probe's; a survivor's longest wait | 5 ms; 1 s | **42 against 26 ms; 3 s, and 99 on one machine** |
| A thread for heartbeats; orders and surveys by host; logs weighed by speed | | **Not built** |

## Packing

[packing.md](packing.md), [settling-under-pressure.md](settling-under-pressure.md)

| | Target | Figure |
|---|---|---|
| Bytes sent, with logs that wrap | 2.3 | 2.3, and **up to 4.0** when short of cores |
| Written to drives, recorded boots | 1.4 | 1.2 |
| Raw bytes kept: real files; an import | 1.15; 0.9 | 1.13; **not measured** |
| Fetched by a cold host | 0.7 | 0.65 |
| Nodes' CPU over the floor's | 1.15 | **1.2 to 1.4** |
| Ten minutes: the first minute's p99; the last | Alike | 2.6 ms; 3.3 |
| Cost on capped, encrypted links; packing on nodes | | **Not measured; not built** |

## A host's cores

[host-loops.md](host-loops.md), [one-disk.md](one-disk.md), [storm-scheduling.md](storm-scheduling.md), [performance-0.9.md](performance-0.9.md)

| | Target | Figure |
|---|---|---|
| 240 boots on one host, over eight | 1.25 | 1.16 |
| Thousands of writes a second: eight disks; one | 250; 100 | **73; 49** |
| Thousands of reads | 200 | **53** |
| Sequential writes, MiB/s | 2,000 | **665** |
| One write at a time, on disk | 200 µs | **301** |
| Write p99 of 1,200 desktops; of 1,800 | 1.5 times the floor; 5 ms | **Missed, and worse than 0.6.0** |
| Hosts' CPU over the floor's | 1.25 without packing | **1.8 with it** |
| Logs for each loop; a segment under one sync | | **Not built** |

## The two-hundredth morning

[old-morning.md](old-morning.md), [cleaning-for-a-reason.md](cleaning-for-a-reason.md), [totals.md](totals.md), [repair-pace.md](repair-pace.md)

| | Target | Figure |
|---|---|---|
| An old desktop's wait over a fresh one's | 1.25 | **1.47** |
| Requests that its boot waits for | 300 | 0, and **377** with new programs |
| Requests for a MiB of a scan | 8 | 2.9 |
| The cleaner's copies for a byte written | 1 | 0.9 |
| Guests' bytes through managers | None | None in cleaning. **Conversion and flattening** pass there if no host has the cluster's key |
| Longest wait at 80% full | 100 ms | **397** |
| `snapshot ls` among 84,000 | 20 ms | **35** |
| A manager's memory | 1 GiB | 348 MiB |
| A rebuild, MiB/s | 1,536 | **1,351** |
| 12,000 snapshots | 30 s | 18 s |

## Customers

[http-api.md](http-api.md), [tenants.md](tenants.md), [platforms.md](platforms.md)

| | Target | Figure |
|---|---|---|
| 2,000 clones by the API | 1 s | 0.4 s |
| A storm beside 1,000 calls a second | No slower | **19% slower** |
| A small tenant's share of full links, simulated: writes; reads at the nodes | 1 | 0.83 to 0.97, and **0.35** on one seed of five; **0.07 to 0.11** |
| `make test` on Debian 13 | Passes | The unit tests pass. **The rest was never run whole** |

## Losing etcd, or the site

[metadata-recovery.md](metadata-recovery.md), [schedules.md](schedules.md), [backup-jobs.md](backup-jobs.md), [second-site.md](second-site.md)

| | Target | Figure |
|---|---|---|
| `metadata recover`, with 12,000 disks and 84,000 snapshots | 60 s | 17 s |
| Commits' p99 at 2,000 a second | A fifth more | 26 ms, from 29 |
| The guards that it replaces | Deleted | **Three are. Most stay**, since the copy is fed from etcd |
| A backup of 2 GiB; of 64 MiB of changes | Twice Ceph's speed | **1.9 s against 2.0**; 0.19 against 1.2 |
| A backup of an image and 2,000 clones | Twice Ceph's speed | 7.7 s. **Ceph's run did not end** |
| A restore beside Ceph | Twice its speed | **Not measured** |
| A storm's p99 beside a backup | A tenth more | **Not shown**: the noise was larger |

## Formats

| Format | First commit |
|---|---|
| Attachments in the metadata | 969e8833 |
| Checksums of the metadata | 3e7d0a4f |
| Marks in logs | d3153ac8 |
| Packed pieces | d736a212 |
| The keystore | 6893a430 |
| Log 4 and pool 4 | fb7d387a |
| Cache 2 | a75ef21c |
| Pool 5, with the table of keys | c00aa16d |
| A disk's boot list | c2800cee |
| Invitation 2 | d1474041 |
| Bucket 1 | 87c67f11 |
| The nodes' copy of the metadata | 3d70cba2 |
