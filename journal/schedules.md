# Schedules

Nightly snapshots were a cron job on one machine. It missed its night with that machine, and left that night's removals undone. A model built this instead.

## Once each, with no lock

| Option | Verdict |
|---|---|
| A lease on the run | Not built. A manager that wakes from a pause still acts on it |
| A record of progress for each disk | Not built. It doubles the commits |
| A snapshot's name and intent follow from the schedule, the time and the disk | Chosen. Two managers ask for the same snapshot, and etcd takes one. The intent also tells it from a user's of the same name, with no new field for hosts to write |

The schedule's record is written last, so a successor repeats the run and finds most of it done. A run is held to an era, which `schedule rm` and `--replace` end in their own commit.
Otherwise a run under way would go on removing by the old retention.

## Retention

It counts periods that have a snapshot, and never goes by age: after an outage, or with a clock a year ahead, age would remove everything. It keeps the first of each
period, so a daily snapshot is chosen once and does not change through the day. Restore points go through the same function.

Waiting for the last run's time after a step back would stall a schedule for a year once a wrong clock is mended. Never waiting would let two managers whose clocks differ by seconds
alternate between two times. So it waits for steps of up to an hour.

## What the first design missed

- **`disk rm` refuses a disk that has snapshots.** The test of the trash showed that a schedule would so have broken every removal, Cinder's too. Scheduled snapshots now go with their disk.
- **A job for each snapshot** would keep them all while the bucket is down. A disk has one job at a time.
- **An audit entry for each snapshot** is about 170 MB a day for 12,000 disks every five minutes, in a log of 64 MiB. A run has one.
- **Metrics need no login, and name no disk.** A disk's lag goes by its id there, and only the worst 1,000 are listed.

## Measured

One run of `bench/many_disks.py schedule`: 12,000 attached disks with 84,000 older snapshots, an -O1 build, a shared machine, and files in memory.

| | Seconds | A guest's p99 and longest write, ms |
|---|---|---|
| Idle | | 8.0, 15 |
| A snapshot of each | 24.6 | 5.3, 20 |
| The same, and one removed from each | 36.5 | 6.4, 22 |

The pace of 800 snapshots a second, which spares guests and takeovers, accounts for 15 s. The rest was not profiled.
