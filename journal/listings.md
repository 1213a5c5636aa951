# Listing 120,000 disks

## The problem

`status`, `disk ls` and the cleaner each read every disk or layer at one revision. With 120,000 disks,
`bench/metadata.py` showed `status` at 6.5 s and `disk ls` at 13 s, and an idle cluster kept 60% of a core
busy in etcd. By arithmetic that is about 65 us of etcd's CPU for each record listed.

## Options

- **A cache kept by a watch.** Not built. Debian's etcd can lose watch events, and the cleaner frees data on
  what a listing says.
- **Hosts report what `status` needs.** Not built. It helps only `status`, and says nothing of the disks of
  dead hosts, which matter most.
- **Ask for what has changed.** etcd can filter a range by revision, and counts the keys before it filters.
  A kept page plus its changes holds every key that is there, so equal counts prove that it holds no other.
  If they differ, that page of 500 is read again. The result is exact at any revision. This was `meta::Mirror`, until [one follower](one-follower.md) replaced it.

## Measured

One run of each on a busy machine (load average 35 to 75), so etcd's CPU time says more than the clock does.
"Before" is commit 3c84f8a.

| 120,000 disks | Before: time, etcd's CPU | After |
|---|---|---|
| `status` | 6.5 s, 7.8 s | 1.0 s, 0.5 s |
| `disk ls` | 13.4 s, 16.5 s | 3.3 s, 1.2 s |
| `snapshot ls` | 8.0 s, 18.9 s | 1.9 s, 1.4 s |
| 30 s of idling | 17.9 s of CPU | 4.9 s |
| Cold start | 29.6 s, 48 s | 14.3 s, 31 s |
| The manager's memory | 134 MiB | 227 MiB |

The first run of the new code showed `disk ls` costing etcd 0.03 s, which was too good. Nothing had been
committed since the cleaner's last look, so the revision was the same and etcd was not asked. The benchmark
now commits before each command.

Few records changed between these listings. In a storm every attached disk changes about once a minute, and
a listing pays the old price for each one that has.
