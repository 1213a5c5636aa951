# `disk map` gave another disk's snapshot

**Found by** an independent test of clients, by a model.

**How it showed.** `alice@night` was mapped, `alice` was renamed, and another disk with a snapshot `night` took the name. `disk map alice@night` printed the old device.

**Cause.** A mapping was known by name and socket. That will do for a disk, which cannot be renamed while it is mapped, but not for a snapshot.

**Fix.** The path of a snapshot's file has the token of its printed name, and `disk map` always asks for that name. The token is a folder, since the file's own name may be at the limit of 255 bytes. `disk unmap` refuses a name that two snapshots were mapped under, and names both devices.

**Cost.** Repeating `disk map` for a snapshot needs a manager. A snapshot that 0.9.0 mapped gets a second device.

**Test.** `test_a_snapshots_name_maps_the_snapshot_that_has_it_now`.
