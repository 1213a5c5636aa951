# OpenStack and Proxmox VE

**Problem.** No platform could use Millpond. Earlier trials had plugins that ran the command line, with the cluster's key, on hosts that opened disks by name. Real ones must work with one tenant's token, and with attachments.

## Who makes a VM's attachment

An attachment is good for one start, and both platforms expect an address that lasts.

- **Nova** stores Cinder's answer, and reuses it at each reboot. So the answer has the disk's plain name, and the libvirt hook attaches it. Hot plugging has no hook: the module runs `libvirt plug` through Nova's privileged helper.
  A relayed attachment would have lasted too, but a killed QEMU then keeps its disk, and a save goes unchecked.
- **Proxmox** asks the plugin at each start, so `qemu_blockdev_options` attaches. `path` is harder: it is called to run `qemu-img`, but also just to learn an owner, and by `qm disk rescan` for every volume.
  Attaching each time would pull every idle disk to one host. It attaches only what the same process has activated, and saved states, whose path Proxmox asks for first.
  Mapping every volume as a block device would have been simplest, but it halves the rate of small requests ([disk-map.md](disk-map.md)) and costs a process for each disk.

Cinder's `terminate_connection` cuts a client off only for the volume's last attachment. Nova deletes the old attachment of a moved or resized VM while that VM runs, and so a plain "detach what is on that host" could take a running VM's disk.
It also gives the disk back to the remaining attachment's host, which after a failed move could not otherwise start the VM again. The test fails without either.

Proxmox removes a volume with its snapshots, which takes several calls. So the plugin first sees that the disk is neither in use nor protected. Without each check the test lost a snapshot of a disk that was then refused.

## Growing a running VM's disk

The manual said that QEMU cannot. An earlier trial got round that by adding a second NBD node and reopening onto it, but a VM's attachment takes one connection, and deleting the first node ends it.

QEMU compares the new size with what it heard at its latest handshake, not its first. So `disk disconnect` and any request are enough, and `block_resize` then works, in 7.2 and in 10.0.
An idle guest makes no request, so both plugins send one through the monitor. Without `reconnect-delay` the first two such reads failed, which is why the first try seemed to show that the idea was wrong.

## Images

Cinder's own cache of images clones a *volume*, which here takes a new snapshot each time. Every desktop would have had a parent of its own, and no boot set. So the driver imports each image once, under a temporary name, and renames it when it is whole.

## What the real programs showed

- A subclass of Nova's disk was enough to boot, plug and migrate, and unplugging then crashed: Nova parses libvirt's XML into its own class, which drops the socket. The module now extends that class.
- Cinder calls `manage_existing` with a volume whose size is still 0.
- The test of refused images first passed because the stand-in for Glance was broken. It now reads the reason in Cinder's log.
- With Corosync between two network namespaces, `qm migrate` itself runs. Stock QEMU does not tell Proxmox its machine type, so the destination started as i440fx until a wrapper supplied that.

## Debian 13

The two faults that had been reported, an operand's name that CLI11 2.4 rejects and the refusal of etcd 3.5.16, had been mended without a trial. In a root from `debootstrap` everything built, and 648 cluster tests passed and 15 did not:

| Tests | Cause |
|---|---|
| 10 | libvirt 11.3 has QEMU wait for its host, so VMs never paused, and one known bug was gone. The tests of pausing now ask for the older XML, which VMs keep through an upgrade of Debian |
| 3 | Selenium wants the driver's whole path |
| 1 | QEMU 10 refuses a URI whose socket has an escaped `%` and `&`. `dev up` now puts such sockets elsewhere |
| 1 | The trial's own mistake, a copied program without its helper |

Once Selenium started, the page's test met a line in the browser's log from Chromium's own start page. It now leaves out lines from `chrome:` addresses.

### `make run` and the package

0.9.0 was tried in a fresh root from `debootstrap --variant=minbase`, with only `make`, `git` and certificates added. Nothing in the code had to change.
The machine was saturated, so no time is given. The root ran on Debian 12's machine, without systemd: the units were checked, and not started.

| Step | Result |
|---|---|
| `make run`: packages and build | Passed |
| Its synthetic storm, 600 desktops | Every byte was right: 9.5 GiB read in the storm, 6.6 GiB read back |
| Its recorded storm, 120 desktops | **Stopped by hand** after 15 s of booting. Its cluster took 27 GB of disk, and the trial had 10 |
| `scripts/storm` with 12 recorded desktops | Every byte was right: 3.4 GiB read in the storm, 1.9 GiB read back |
| `make package`, then install, reinstall and purge | Passed. `systemd-analyze verify` and `man --warnings` found nothing |
| The package's call of `libvirt check`, with no VMs | Passed. A stand-in that fails did not fail the script |

The small storm's `dev up` waited its whole two minutes for "the caches' memory". That looked like a fault of Debian 13, but 0.8.4 on Debian 12 stalls too.
It waits until a node holds nine tenths of its cache's 1 GiB, which is 921 MiB. With logs of 128 MiB, nodes on both stayed at 916 to 918. The larger clusters did not stall. This is not mended.
