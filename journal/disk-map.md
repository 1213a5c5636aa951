# Disks as block devices

**Problem.** Proxmox hands swtpm the path of a block device, so Windows 11 could not keep its TPM on Millpond. Operators also had no way to mount a disk.

| Option | Result |
|---|---|
| The kernel's `nbd` | Not built. The test machine has no such module, so it would have gone untested. It also needs a process to reconnect it |
| ublk, VDUSE | Debian 12's kernel has neither |
| A loop device over `nbdfuse` | Worked in an earlier trial, but it never reconnects, so each restart of the host would fail the device |
| A loop device over `qemu-storage-daemon` | Not built. It reconnects, but nothing ties its life to the device's, so mappings would need records that can go stale |
| A loop device over a FUSE file of our own | Chosen |

**No records.** The file's path is the host's socket and the disk's name, so `/sys/block/*/loop/backing_file` lists the mappings. The file can be opened once, by the loop device, and the process
ends when it is closed. `losetup -d` is therefore a clean unmap, and a `disk map` that is killed half way leaves nothing.

**Durability.** The file is opened for direct I/O and has no write-back cache, so the loop device completes a write only when the host has acknowledged it.
One test kills the mapping's process and the whole cluster right after `fdatasync` and `msync`. Another sees that no `fsync` returns while the host is down.

**Mistakes on the way.**

- The first `disk unmap` asked the kernel to detach, and undid that with `LOOP_SET_STATUS` if the device stayed open. That call freezes the queue. With a write waiting for a dead host, the command hung
  unkillably, and held the lock that `--force` needed. Now a mounted device is refused beforehand, by an exclusive open, an open one is left to go by itself, and `--force` kills before it locks.
- The handler for `open` used its request after replying, which frees it. The device came up with no bytes.
- All tests passed, and under Debian 13's own kernel a new device had no bytes. The loop driver of 6.12 takes the size that FUSE has cached, which is 0 until somebody asks; the test machine's newer kernel asks by itself.
  `disk map` now looks at the file first. No test can show that on the newer kernel. It came out only in an emulated guest, where mapping, `fstrim`, growing and both ways of unmapping then worked under 6.1 and 6.12.

Such a guest also showed that under systemd a mapping outlasts the service that made it. On the test machine, `fio` verified 693 MiB through 22 kills, freezes and disconnections of the host.

**Speed.** One run of `fio` for 2 s a row, on a shared machine, with a `-O1` build and a cluster in memory. It is not on a storm's path, so it was left at this.

| Requests a second | NBD | The device |
|---|---|---|
| 4 KiB writes, one at a time | 5,064 | 2,219 |
| 4 KiB reads, one at a time | 6,110 | 3,079 |
| 4 KiB reads, 32 at a time | 32,850 | 23,181 |
| 1 MiB writes, 8 at a time | 356 | 346 |
| 1 MiB reads, 8 at a time | 1,196 | 751 |

The process had 10 MB of its own afterwards.
