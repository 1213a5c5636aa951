# The check on real processes knew no tokens, and excused too much

**Found by.** A review of `tests/promises` against the bugs that independent tests had found in 0.3.0, by a model that did not write it.
Most of those needed a client or a fault that it never made.

## What it now does

| Added | Judged by |
|---|---|
| A token for each remote guest, and `socat` before three in ten local ones. It dies, or delivers late | The rules for late writes. A token never opens its disk after another client's write or a rollback. EPERM needs a rival that wrote |
| A QEMU with two disks, and with tokens | Each disk stays held while the other is reset |
| Names that are used again | The new disk starts clean, and the old one's clients stay out |
| Read errors beside a lost partner, late mounts, a manager cut from some nodes | Every promise |
| A restore of the metadata, from a backup that lacks nothing | Every promise, even after `accept-loss` |

Run against 0.3.0, it found that release's [late write from a tunnel](a-tunnels-old-write-lands-on-a-newer-one.md) in 40 s. Its first restore found
[a new bug](a-migrations-destination-gets-eio-while-its-disk-is-down.md).

## Excuses

| Excuse | Now |
|---|---|
| A client that was cut off may hold its disk until force | Only until it has come back. Then its new connection counts |
| A remote source's hang-up lifts its host's bar | Gone. Remote clients have tokens, which are kept out on every host |
| No bar is judged if the host may have died | Judged, unless the client may have come back and closed the disk, or the host is of an earlier release |
| Any fault of its host, up to 5 s later, may take an idle VM's disk | Only one that silences the host, and that had begun |
| A refused zeroing of over 256 KiB may have taken effect | It may not |
| A node that was removed while it ran was "left out" of a listing | That was a false alarm. It is allowed from the removal's start |

Not changed: the 70% at which a pool counts as full, the storms' excuses in an outage, late heartbeats, and the length of the run in `make test`.

## Wrong turns

- After a restore, most attached disks stay down although the backup lacks nothing. That is documented, so the run accepts the loss, and the judge
  then demands that nothing was lost. A restore of an older backup is not judged: that needs a second history for each disk.
- Guests with no token share the checker's process, and `disk attach --force` spares the process that runs it. A last guest that came through a
  tunnel so left an earlier guest's hold standing, which looked like a bug of promise 3b.
- 0.2.0 gives EIO under passing read errors, so an upgrade meets the new faults only once it is complete.
