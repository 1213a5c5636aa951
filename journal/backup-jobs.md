# Backup jobs: from a snapshot to a restore point

Off-site copies were diffs that the operator had to chain: 100 clones cost 49 GiB as the manual began. [bucket.md](bucket.md) is about what lies in the bucket.
This is about who puts it there. Designed and measured by a model.

## Choosing a base

A point is named by its disk and its snapshot's identity, so a job that runs twice finds its point whole and writes nothing. The cluster keeps no list of points.
The worker ranks the disk's backed-up snapshots and its image by the blocks in the layers that lie between, and tries them in turn; the bucket refuses a base that it lacks before any data moves.
That one rule covers resets, rollbacks, resizes and removed points. A rename needs one field, the name that the snapshot was backed up under.

When the last point's snapshot has been removed, no map can tell what changed. Three ways were weighed, and only the last was built:

| Way | Why not, or why |
|---|---|
| Hold the layer, as a hidden snapshot | Exact and quick, but `snapshot rm` would free nothing in a full pool, and flattening and erasure would each need a new case |
| Tell old blocks by the layer in their segment's name | The cleaner renames what it moves, and drops zeros from a bottom layer |
| Read the point back, and compare | Its time follows the disk's own data, once. It adds no state, and the bucket still gets only the change |

## Who works

The first design gave jobs only to hosts with the cluster's key, since the bucket's secret can delete every backup. It failed its first run: every host of a `dev` cluster has a credential,
and so has every host of a site that follows the manual. Now the managers run the same worker, and stand in when no such host is up.

Today's diffs go through NBD, and so through the host's first loop and its block cache. The worker uses the same `Chain::compare`, but on a loop and a pool client of its own.
It fetches packed blocks as upkeep, and the threads that compress also decrypt. Any failure of that path falls back to a guest's read, which knows about cleaning and damage.

## Figures

`bench/backups.py`, on ten cores of a shared machine, with all files in memory and MinIO on the same cores. Each is one run. Half of each block is random.
Ceph 16 has three OSDs and fast-diff, and its diffs go to local files, with no compression, encryption or server.

| Seconds | First version | Now | `rbd export-diff` | The server alone |
|---|---|---|---|---|
| All of a 2 GiB disk | 1.83 | 1.91 | 1.95 | 0.79 |
| 1 MiB of changes of 4 KiB | 0.10 | 0.13 | 0.13 | |
| 64 MiB of changes of 16 KiB | 0.16 | 0.19 | 1.17 | |
| An image of 256 MiB and 2,000 clones with 1 MiB each | 8.97 | 7.72 | | 1.29, for one object each |
| Those clones again, unchanged | 5.59 | 5.75 | | |

Ceph's rows for clones are missing. With 500 clones the run did not end in its 100 s, and with 200 an OSD of 4 GB ran out of room and stopped.
`rbd import-diff` of the 2 GiB took 2.35 s. Restores from the bucket were not timed here.

**The whole disk misses twice Ceph.** A profile has 12.6 s of CPU, so ten cores cannot do it under 1.26 s: MinIO takes 34%, zstd 24%, and ciphers and hashes 13%.
Over plain HTTP both ends also hash each body, which the server's own row leaves out. The guess that 8 threads left cores idle was wrong: 12 gained nothing here.
They stay for a distant bucket, which was not measured.

For unchanged clones the CPU went to MinIO (44%), etcd (27%) and the roles' main threads (25%). Reading a job's records together saves five of its requests to etcd, and
a new check that the job still exists adds one. That is the only change to the clones' rows: a seventh less for the first, and nothing for the second, so it may be noise.

## Beside a storm

Threads of low priority protect only their own host, so the manager also counts the boots in hosts' heartbeats, and in a storm holds all backups to 4 MiB/s for each drive.
It counts boots and not reads, or a cluster that is always busy would never back up at full speed. The limit is a guess that was not varied, and no storm was run without it.

With 120 desktops for 15 s, on a fresh cluster each time, and a backup at full speed as the storm begins:

| p99, ms | With a backup | Without |
|---|---|---|
| Reads | 1.09, 1.10 | 2.02, 1.44 |
| Writes | 1.82, 1.90 | 3.71, 2.72 |

A backup cannot help a storm, so the noise is larger than the tenth that was to be shown. An earlier trial of six short storms on one cluster had medians of 1.44 against 1.28 for reads
and 2.43 against 2.27 for writes, while its runs without a backup spread from 0.69 to 1.71 and from 1.07 to 2.88.
