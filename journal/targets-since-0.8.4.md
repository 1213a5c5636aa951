# The targets since 0.8.4, and the new formats

Each figure is the latest. Many are of a commit shortly before the release, on a shared machine, and the linked entry has the method. Misses are bold.

## Losses, and the merge

[last-check-0.9.0.md](last-check-0.9.0.md), [last-seeds-0.9.0.md](last-seeds-0.9.0.md), [installs-checked-0.9.0.md](installs-checked-0.9.0.md), [merging-0.9.md](merging-0.9.md)

| Target | Figure |
|---|---|
| No known issue loses data, gives wrong bytes or lets two writers in | None does. The last seeds found two more losses, which are fixed |
| 20,000 new seeds | **14,056.** Known issues 58 to 63 are theirs, and have no tests |
| The storms beside 0.8.4 and `baseline`, three times in turn | [Three](final-comparison.md); [**one**](baseline.md#beside-084-and-090) |
| The four modes that bred bugs are deleted | They are |
| The scripts of the finds pass | 19 of 21. One passes with the manual's new step, and one needs Vault |
| src is 5,000 lines shorter for it, and has 128,000 in all | **144,000**, once the storm's 4,700 had moved out |
| 0.9.0 is on main; 0.8.4 upgrades under running VMs; every stored cluster opens | Yes; yes; all twelve |
| `make run` on Debian 12 and 13 | Both storms verified |
| CI under 25 minutes | 19 to 21 alone |

## Twice Vitastor

[final-comparison.md](final-comparison.md). [What limits each row](last-look-at-the-request-path.md#what-limits-each-row).

| Eight cores | Target | Millpond | Vitastor |
|---|---|---|---|
| Synthetic desktops within 10 ms | 960 | **About 480** | Between 240 and 480 |
| 240 recorded boots: a desktop's wait, s; read p99, ms | 1.8; 2.5 | **8.1; 10** | 9.3; 14 |
| One disk: thousand writes; uncached reads a second | 200; 180 | **66; 97** | 72; 146 |
| Eight disks | 250; 400 | **75; 105** | 69; 153 |
| First writes to clones | 170 | **81** | 73 |
| One write; one uncached read, µs | 70; 50 | **86; 116** | 228; 110 |
| Deep writes' p99 over their median | 2 | **3.6** | 2.7 |
| Sequential writes; reads, GiB/s | 2.5; 3.5 | **0.69; 1.6** | 1.0; 1.0 |
| On 32 cores, hosts' CPU for a request: synthetic; recorded | Half; a third of 0.8.4's | **0.82; 0.90** | |
| On 32 cores, 1,800 desktops' p99, ms | 5 | **12,000 to 20,000**, on a noisy host, as for 0.8.4 | |
| Metadata's cores: idle; in a storm | 0.1; 0.2 | 0.08; **0.7** | |
| Every drill holds on twelve seeds | 48 | [15 were run so, and **seven of those miss** on some seeds](drills-on-twelve-seeds.md), besides three that are expected to | |
| Confirming on a fetch; a datagram to a thread of its own | | **Not built**; [tried, and not kept](confirming-reads.md) | |

## A rack dies

[three-seconds.md](three-seconds.md), [a-quarter-of-the-site.md](a-quarter-of-the-site.md), [one-follower.md](one-follower.md)

| | Target | Figure |
|---|---|---|
| The last of 3,000 lost desktops writes, s | 3 | **4.0 to 6.6** before the last changes, and **5.8 to 8.7** with them. Two were then mended or reverted |
| A survivor's longest wait, simulated, on links a fifth full; two fifths, ms | 50; 100 | 26 to 36; **91 to 156** |
| Commits; reads, for each lost disk | 2 or 3; 0 | 2.1 to **4.5**; **0.7 to 2.0**, with the site's own |
| A rack that returns has its hosts again | 2 minutes | 89 s, to 17% of first choices |
| 36,000 disks: 9,000 are claimed; a power cut, s | 5; 20 | 3.4; 17 |
| A manager's busiest thread | 0.5 | 0.44 in the storm, and **0.75** in the failover |
| One follower in place of ten | | It is built, and **the others stay** |
| 40 machines: write p99 over the probe's; survivors' wait; lost desktops' | 5 ms; 1 s; 3 s | **30 ms; 3.7 s; 4.3 s**, with every byte right |
| The whole site for ten minutes | | **Not run**, since the quarter missed. [Shorter runs](where-the-time-goes.md) were |

## An old pool

[overwrites-at-the-limit.md](overwrites-at-the-limit.md), [whose-queue.md](whose-queue.md), [repair-pace.md](repair-pace.md), [cold-data.md](cold-data.md)

| | Target | Figure |
|---|---|---|
| A quiet disk's p99 at 64 and 80% live, ms | 20 | 10 to 11; 7 to 19 |
| Any write's longest wait at 80%; at the limit | 100 ms; 3 s | **0.34 to 0.54 s; 30 s**, and **103 s** beside a thousand times its weight |
| A light disk's p99 beside an overload, ms | 20 | **110**. With `short_queues` 14 to 18, which is unsafe |
| A small tenant's share of full links | 0.9 | 0.98 on the same hosts. **0.1** to 0.94 on others |
| An old desktop's wait over a fresh clone's, with 240 of each | 1.15 | **1.21 and 1.24, with 40** |
| A rebuild among 20 drives, MiB/s | 3,000 | **810 to 934, among 8** |
| Raw bytes for a byte of cold files | 1.0 | 0.95 |
| Known issues about a full pool | None | **Six**, and a destage that waited for room in two seeds |
| The soak levels off | | It does, the manager's memory narrowly |
| The code about room is shorter | | **No**: nothing could be deleted |

## An operator's day, and the manual

| | |
|---|---|
| Tenants' own restores, verification, freezing, a full bucket | [Built](backups-for-tenants.md) |
| When the pool will be full; a disk's last week; codes for problems | [Built](capacity-forecast.md); [built](disk-history.md); [built](problem-codes.md) |
| `rbd export-diff`; one command that replaces a drive | [Built](rbd-streams.md); built |
| The fastest safe device by default | [An iothread is](tuned-devices.md). The rest **needs `--tuned`** |
| Changing the master key of a cluster with tenants; Vault | **Not built** |
| About a dozen pages for operators | **24** |
| Plain names | About twenty words, by `scripts/rename`, which the linter runs. **Those with other meanings in the code stay**: term, mark, cut, survey, leap, era, hand, straight, settle, piece, seal, stamp and others. So do types of one name in several namespaces |
| `manager/membership` split; the storm out of src | Both. The storm is still linked into `millpond`, so that its help and manual page stay whole |
| One record of health, one audit, one record and one description for each command; `Disk`, `Destager` and `OwnedDisks` split | **Not built** |

## The first commit of each new format

| Format | Commit |
|---|---|
| Level 7: tenants, flattening, credentials and the rest of 0.9.0's records | b8e3108c, the merge |
| Pool 5, with the key table | b8e3108c |
| The nodes' copy of the metadata, 1; the bucket, 1; invitations, 2 | b8e3108c |
| Records of snapshots' readers | e6997613 |
| A log's overflow, as form 8 of a pool's entries | 35687150 |
| The notice that confirms reads | d94344b7 |
| Notices of removed disks, kept in the metadata | 40346d37 |
| Cold data, repacked in the zstd that imports had | 2ab26e18 |
| Disks' histories | 41d779e1 |

The merge is not a commit that builds, and 9c983e1d has earlier forms of its formats. Neither was released. `tests/fixtures` has clusters of the final forms, but none with an overflow or a disk's history.
