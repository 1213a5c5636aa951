# Installing and upgrading 0.9.0, checked

All of this is of 0594c287, on one machine whose 32 cores had a load of 120 to 185. So it shows that the steps work and the bytes are right, and nothing about speed. No systemd ran: scripts started the roles.

## Debian 13

A root from `debootstrap --variant=minbase` with `sudo`, `git`, `make` and certificates, an ordinary user, and a fresh clone. That was built at ed0edddd, with no warning, and then pulled forward. Nothing had to change.

| Step | Result |
|---|---|
| The eight sets of `scripts/install-packages` | All resolve, `clang-tidy-22` too. Only `build`, `run` and `package` were installed whole |
| `make run`, held to four cores, at both commits | Exits with 0 |
| Its synthetic storm, 30 desktops | Every byte was right: 469 MiB read in the storm, 918 MiB read back |
| Its recorded storm, 6 desktops | Every byte was right: 1.6 GiB read in the storm, 2.2 GiB read back |
| `make package`, and `apt install` | 11 MB. It makes the user and its folders |
| Three machines from the package | Each had its own namespaces, and ran the roles as `millpond`. `init`, `invite` and `join` gave `ok`, and `node replace-drive` replaced one's first drive |
| A storm of 40 desktops on those, three times | Every byte was right, and `check` found nothing |

Those three storms had a write p99 of **8.1 s** and 1.7 s on the machine's drive, and 0.14 s with their files in memory. All twelve roles shared four cores with other work, and the drive was saturated.
For the last two, `slow` put most of the writes' waiting down to a lack of CPU, and then to the drive. It was not asked after the first. A run at e2deddd3, on more cores, had 0.09 s.

`make test` was not run there. Before the last changes, `test_devices.py` and `test_migration.py` passed under its QEMU 10.0 and libvirt 11.3, with a program built on Debian 12.

## The upgrade from e4c7977c

The tests of upgrades start from `dev up`. This trial started from 0.8.4's own `init` and `join`, on three machines with their own networks, on Debian 12, and followed [upgrade.md](../docs/upgrade.md).
Before it, 0.8.4 stored an image with two generations of clones, saved a VM under libvirt, and replaced its master key, whose conversion was still going on.

| Through all three restarts | Result |
|---|---|
| A client on each host that writes, zeroes and checks its reads | 45,000 requests, with no error or wrong byte |
| A VM under libvirt, migrated after each machine: old to new, and new to old | It saw no error or wrong read |
| A plain QEMU with 0.8.4's arguments and four writes queued, migrated to the new ones, which have an I/O thread | No write failed |
| `ok` after each machine | In 10, 11 and 18 s. An earlier run had 7 s each |

| Afterwards | Result |
|---|---|
| The save that 0.8.4 made | It was restored, and ran |
| `node replace-drive` under the same load; a new tenant | They work |
| Every process killed, and the former master key deleted | Every disk and snapshot read whole, and `check` found nothing |

Two things were seen:

- Just after the third `ok`, `status` once listed that machine's member of etcd as down. Its manager had had timeouts from it seconds before, and the load was near 185. It passed by itself, and the earlier run did not show it.
- While some manager is old, `disk attach --tuned` may be refused, with "upgrade the managers".

## Stored clusters

All twelve archives of `tests/fixtures` open whole, and the two of 0.9.0 also from the nodes' copy of the metadata alone.

`cluster-10` was stored before cold data was recompressed, so `cluster-11` is new, and has such a segment. No archive has a log's overflow in a pool, which takes full logs and a lost copy to stage,
nor the managers' files of disks' histories, nor the daily peaks, which are first noted after five minutes.
