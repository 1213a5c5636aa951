# Vouching for saves

In 0.8.0 a disk listed every VM that had stopped, and its memory fitted unless the service, the hook and the host had all done their part to void it. Each patch left another way in. Now a stop is listed as fitting nothing.

| Who | Does |
|---|---|
| Service | Notes every job that copies a VM's memory, under the stamp of that moment, and sets the next stamp |
| Hook `stopped` | After a save, asks for a voucher, and waits up to 5 s until the host has it |
| Service | Gives it if that save is the only copy under its stamp. Keeps it in a file until the host has it |
| Host | Makes that one serial fit, on the disks that the VM had, and in snapshots that have copied that very stop |

Entries that 0.8.0 made keep their meaning, so its saves restore. An attachment changes to the new rule when a new host opens it.

## Seeing every status

The service must know that it has missed no memory image. 0.8.0 counted inotify's events, and believed that an image changes the status file six times. Under libvirt 9.0 it is four, and two for a paused VM, as many as a save or a suspend. So no count can tell.

An event of fanotify keeps its file, though libvirt has replaced it. So the service reads every status, however long it was paused, and a slow service refuses no good save. After a restart or an overflow it counts each present stamp as copied.
That costs `CAP_SYS_ADMIN`, which adds nothing to what root can do through libvirt.

Vouching was once rejected because a save during an outage of etcd would be refused. The file answers that, unless the machine is lost too.

## How libvirt loads memory

| Way | Hook before `start` | How `started` tells |
|---|---|---|
| `restore`, or `start` after `managedsave` | `restore` | `-incoming` |
| Any migration that is not offline | `migrate` | `-incoming`, and the job |
| `snapshot-revert`, external | None | `-incoming` |
| `snapshot-revert`, internal | None | `-loadvm` in libvirt 9.0. In 11.3, which loads it by the monitor, the job |
| `qemu-monitor-command` | None | It cannot. libvirt marks the VM as tainted |

So only a job `start` with neither argument is a boot. A first guess for newer libvirt looked for a capability in the status file, and let every revert of 11.3 through.
All but the last way were run under 11.3 with QEMU 10.0, in a root of Debian 13: 72 cases of the libvirt tests, and `test_libvirt_versions.py`. Left out were the upgrades, and those that wait for 9.0's pause.
