# A week of each disk, without a database

`slow` named a limit at once, but hosts remembered 17 minutes, and a ticket comes hours later. [../docs/monitoring.md](../docs/monitoring.md#a-disks-last-week) has the result.
Only the last option of each table was built.

| Where to keep it | Why not |
|---|---|
| Prometheus, with a label for each disk | 36,000 disks times eight series, names on a port with no login, and nothing for a tenant's API |
| etcd | A week is 73 million rows |
| The pool | It would be unreadable, and unwritten, in the very troubles that it is to explain |
| Files on hosts | Hosts keep nothing durable. Each question would go to 400 of them, and a dead one would take its part along |
| One manager, chosen as for other chores | Its files must then follow the work, or its loss leaves a hole |
| **Every manager asks every host, and a question merges all their copies** | Three times the space, and no protocol: a host sends its whole present and last period each time, so there is no cursor or acknowledgement, and a repeat is harmless |

Files go by day and by one of 256 parts of the disks' ids. So expiry removes a folder, a period is 256 appends, and a question scans eight files with no index.

| How to find a disk's cause | Why not |
|---|---|
| From what `slow` keeps | That is a loop's slowest request in each half second, so one limited disk hides all its neighbours |
| Ask the node about samples of each disk | Many more calls, just when nodes are slow |
| The disk's slowest request | One pause of a second outweighs five minutes at a limit |
| **Sample by time, and ask nobody** | A request is traced through the thread's own waits when the disk's slow time has grown by an eighth: under 60 of 100,000. A wait for a node takes the cause that `slow` found on that node in that period |

## What it costs

On a 32-core machine whose load average was above 100. The first three are from one run of a loop around the calls, and the others are medians of nine from `bench/disk_history.py`.
That has 12,000 disks and three managers, with a whole week in the files of the disk that is asked about. They were in memory.

| Step | Time |
|---|---|
| Count a request, among 90 disks | 22 ns |
| Make a host's rows for 90 disks that had no slow request | 5 µs |
| Store a period of 12,000 disks, and of 36,000, off the manager's loop | 9 ms, 13 ms |
| `slow --disk --since`, for a day and for a week | 42 ms, 45 ms |
| The API, for a week, with the test client's validation | 107 ms |
| The page plots a week | 74 ms |

Not measured: a storm with and without it, the tracing of samples, and polling 400 hosts. By arithmetic, each manager gets 350 kB a second if all 36,000 disks are busy.
