# The device that a new VM is given

An operator's trial found the printed device to be slower than it need be, and to tell its guest of 512-byte blocks and no serial. Unaligned writes of 4 KiB stored 26 MiB for 16.

Plain QEMU's arguments are printed again at each start and each migration. A guest must not see its blocks change size, so something has to say which VMs are new.

| What says so | |
|---|---|
| A field in the disk's record | The only way to make it the default. But an imported disk is an old VM, a clone must follow its image, and a restore must bring the field back. That is a new format in etcd and in the bucket, too late for 0.9.0 |
| A label | A tenant replaces its labels, and would change its device by that |
| The disk's date | A restore gives it another |
| A setting that `init` writes | The same disk would differ at a second site |
| **A flag, `--tuned`** | Chosen. Nothing is stored. libvirt keeps the XML, so there it is given once. With plain QEMU it must be given every time, and nothing checks that |

So **the hints are not the default.** The I/O thread is, under plain QEMU, since no guest can see it. Under libvirt it needs `<iothreads>` in the domain, without which the printed XML would be refused, so it comes with the flag.

The serial is the disk's first id. One made from the name would change with a rename, and one made from the position would be the same for two disks that are plugged one at a time.
A snapshot has none: many VMs share it.

## What the thread gains

A guest that only polls one virtio queue, under QEMU 7.2 without KVM, on eight cores with the cluster's files in memory. Thousands of 4 KiB requests a second, in runs of 1 s, in turn. The machine's other cores were overloaded.

| | Without | With | Medians |
|---|---|---|---|
| Reads, one at a time | 2.4, 3.2, 2.6 | 4.8, 3.6, 6.2 | 1.9 times |
| Writes, one at a time | 5.4, 5.1, 4.2 | 5.7, 7.2, 6.6 | 1.3 |
| Reads, 32 at a time | 29.9, 28.1, 27.8 | 25.5, 26.3, 24.5 | **0.9** |
| Writes, 32 at a time | 17.6, 15.2, 14.9 | 16.2, 15.9, 19.2 | 1.1 |

The earlier trial had it better in 36 of 40 pairs, and 1.5 times in that third row. It has not been timed under KVM.

The fear was that QEMU 7.2 would hang as it moves a reconnecting client between threads. With 32 writes queued, three VMs each went through 11 kills of their host and four migrations, and a `stop` and a reset while it was down.
No request failed, and the monitor answered the same commands as without the thread.
Two more did the same under Debian 13's QEMU 10.0, where `test_devices.py` also passes with libvirt 11.3.
