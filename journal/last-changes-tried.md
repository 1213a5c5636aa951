# The last changes, tried by a model that wrote none of them

The diffs were read, and then tried on real processes of `dev up`, in memory, on a busy machine. Each trial ran once, on 4cde40a6 or on da26bd8d with the fix below.
No acknowledged byte was lost or read wrong.

## `node replace-drive`

Three bugs, fixed in 9cb2bff1:

| What happened | Why |
|---|---|
| It took a good new drive out again, and then waited for ever in "Undoing" | Another machine had a failed drive at the same path, and the problem was matched by its path alone. The first try passed, since the new drive was up by the first look: it takes a slow start. With one file for the whole cluster, such a path was refused outright |
| After "too small", the corrected command was refused | The node had left `log` and `pool` in the directory. They are now deleted, but only if this very run found it empty and the drive never joined |
| A repeat was refused once the file had been saved with CRLF | The remark no longer ended its line |

Two things were left as they are, and the manual now says them. The new drive inherits a `log_size` of the node's table. And nothing checks beforehand that the data will fit:
with two nodes, 64 MiB of data and a new pool of 32 MiB, the command waited and `status` said that writes were refused. A second run with a larger drive ended in 2 s.

| Tried | Result |
|---|---|
| Eight replacements in a row under a guest, with the command, the node, the manager or another node killed at a random moment | Each repeat finished |
| etcd and the manager killed during a drain that could not end | The old drive stayed. The guess that a status without nodes would pass for "drained" was wrong: the manager refuses to give one |
| A link to the old drive, another node's directory or device, ext4, a log larger than the device | Refused, and the file unchanged. The ext4 device kept every byte |
| A drive of another cluster | Refused. No byte changed, and that cluster then read all its data |
| A link to a drive of a stopped node of the same cluster | Refused, but it was written to first. That was a bug: [see below](#a-refused-drive-was-written-to) |
| CRLF, a BOM, comments, a spaced and quoted header, no last newline, a linked file, quotes and `#` in the path | Edited rightly. A saved file is always root's and has mode 644, whatever it had. Inline tables were not tried |
| The only drive of one of two nodes, with writes still in the logs and their host killed, frozen or busy. Then the old drive and the other node were wiped | Every byte was read from the new drive |
| A dead old drive while its partner is down | It waits, and finishes once the partner is back |

One read hung, and looked like a loss. It was the trial's mistake: with one of two nodes down no disk opens, whether or not a drive was replaced.

### A refused drive was written to

The first guesses were the stopped node's own last writes, and the page cache. Both were wrong: the loop device's file was compared block by block, and stood still until the command ran.
The writer was the refusing node. Names were compared only at registration, the last step of a drive's start, so the other node's pool and log ran for some 30 ms as in a start of their own.

Two nodes, 32 MiB of data, and 300 writes of 4 KiB whose host was killed before the node stopped:

| The drive's node was | Changed on the device | Changed in etcd |
|---|---|---|
| Stopped with SIGTERM, twice | Nothing | Nothing |
| Killed | 5 bytes of the pool's block 2, the note of the latest metadata seen: its revision, from 42 to 46, and its checksum | Nothing |

The note was true, and the drive's own next start writes the same. The refusing node was then wiped, and each time every byte was read from that drive alone.
By the code, a start may also settle segments and release records, under the pool's own id and by the usual rules. That was not seen.

| Option | |
|---|---|
| Compare the pool's id with the view, before anything is written | Chosen. A node that is reloaded has a view, so it covers a path that is edited by hand too |
| Wait for the metadata, and compare with that | A pool must serve its copy of the metadata while there is none, or nothing could be recovered |
| Have the command read the device | A second reader of labels and superblocks, which covers only that command |

So one case stays as it was: a node that is *started* with another's drive in its configuration may have no view yet, and then refuses it only at registration.
`test_a_stopped_nodes_device_is_refused_unwritten` failed three times of three without the change, at the note's sector.

## The nearly full pool

Three hosts, pools of 256 MiB, and four disks with 8 × 64 KiB, 32 × 64 KiB, 4 × 4 KiB and 8 × 1 MiB in flight.

Filled with fresh data, so with no garbage. Longest waits, in seconds:

| | 8 × 1 MiB | 8 × 64 KiB | 4 × 4 KiB |
|---|---|---|---|
| Until the first ENOSPC | 15.4 | 8.5 | 3.7 |
| The same in 0.8.4 | 9.5 | 7.1 | 3.5 |
| Once full, when a sliver lets a few writes in | 5.5 | 5.4 | 5.1 |
| The same in 0.8.4 | 5.1 | 5.0 | 5.3 |

So **ENOSPC within 3 s is missed**, by more than in 0.8.4 for the deepest queue: that is known issue 31. A host that is already refusing answered in under 0.5 s.
Nothing hung, also with snapshots, with trims, or with a node killed and back, after which writes waited up to 10 s. No trim of whole blocks was refused, and after large ones no write was.

With four nodes and 65% or 78% live, no write was refused through overwrites, trims, a node's loss and rebuild, its return, 8 s without a manager, and a burst after a rest.
The longest waits were 14 s and 24 s, both for 8 × 1 MiB.

## Power cuts and failovers

Nine kills of every process, with three members of etcd: plain, with one member wiped or old, and with three further kills during the members' start. Health was `ok` 4 to 5 s after each.
When an old or wiped member started beside one that had missed the last commits, commands failed until the third came. These were kills, so unsynced writes survived.

Three failovers of 300 disks, two of them with a member of etcd or a manager killed too, ran beside 249 snapshots, creations and removals. None failed, and the longest took 0.3 s.
That may be too few commits to meet the trickle's limit.

## QEMU's thread

QEMU 7.2 asserts that no reconnection is pending when a disk changes threads. So a running guest was stopped, reset and migrated while its host was dead, and stopped while it was frozen.
It behaved alike with and without the thread, and saw no error. A source without the thread migrated to a destination with one. `--tuned`, saves and libvirt were left to `test_devices.py`.

`--tuned` was tried later, through a save and a migration, under QEMU and libvirt. A VM kept its device, with or without it. As the manual warns, nothing stops a `disk migrate --qemu`
with the other choice: QEMU accepted it both ways, and the device's block size and serial changed under the running guest.

## `status` and `slow`

Eleven ordinary faults each gave a fitting code and remedy. Left as they are:

- The remedy of `drive-failed` still gives the steps by hand. The runbook, to which it points, names `replace-drive`.
- A failed drive stays in `status` for a few seconds after its replacement has ended.
- `no-room-to-rebuild` can be listed twice.

`slow --disk --since` got 18 spellings of a time and 8 bad names, and answered or named the mistake. It takes `8d`, though its help says up to 7.
