# The last check of 0.9.0, as released

By a model that wrote none of the product. Every role was a process, with files in memory, on a machine whose load was 55 to 95 on 32 cores.
[An earlier line of 0.9.0](last-check-0.9.md) had a check of its own. The promises are [compared with 0.8.4's](promises-compared.md#090-against-084), and the changed tests are [checked](changed-tests-checked.md#the-last-changes-before-d1e6129e), elsewhere.

## The loads

| Load | Judge |
|---|---|
| `tests/promises` | Its own, for every numbered promise |
| `tests/cluster/provider.py` | Every byte read, quotas and the audit log, through the API |
| [The random load](stress-0.9.md#the-random-load), which is not in this repository | Each sector as a register. It caught all 14 wrong answers that were planted in one record |

The random load gained what the others lack. Most of its guests belong to tenants, clone an offered image and flatten. They back snapshots up to MinIO and restore them, also after those are removed.
Most racks that fail are the one with etcd's leader, with their nodes, host and manager. All of etcd is wiped and recovered, and pools are filled until writes are refused.

## Before the last changes

On `af828449` and `0fd63517`, with seeds 41001 to 41016: over 1.6 million answers under over 300 faults. No acknowledged write was lost, no read was wrong, and no second writer got in.

Five runs raised an alarm.

| Seed | Alarm | Cause |
|---|---|---|
| 41006 | No guest of `provider.py` got in | It still opened disks by name. Mended, it passes |
| 41011 | 15 restores failed with no fault going on | The pool was full, and `status` said so. The error was libnbd's bare text, and now names the cause (1ba36543) |
| 41012 | Writes refused as read-only | See below |
| 41014 | A snapshot could not be removed for 150 s | Known issue 21: its host restarted, and its reader lived on and never came back. The load now forces such a removal |
| 41016 | A wiped node was listed as down 1.8 s longer than promise 7c allows | Not yet known. It took 4.9 s to start at a load of 100, where such nodes mostly take 1 to 2 |

### Writes refused as read-only

[An earlier run](room-and-cold-data-tried.md) had met this and kept no record. So a load was aimed at it: guests that keep closing their disks and attaching again, under 46 faults, mostly of hosts.
It came once. A VM's goodbye was sent in the instant that its host was killed, and its process lived on. So the disk stayed in use, which is known issue 20, and attaching it elsewhere was refused.
A token on the same host was granted, and only read, as the manual says of one beside a writer. All 881 refusals that nothing else explained were of that disk.

The judge had known that case only by a tool's error, and a token's has other words. It now goes by the lost goodbye, on that host, until a forced command. The known issue names the symptom.
That the earlier run had the same cause is likely, and cannot be shown.
