# A reader on the old host passed for a migration's source

**Found by** an independent test of VMs under libvirt, by a model.

**How it showed.** A VM migrated while a script read its disk on the old host, and did not write afterwards. A second start on the old host succeeded, and the two VMs wrote in turn. Or the next migration cut the running VM off until the script exited.

**Cause.** Any hold on another host counted as the source. So the VM stayed a visitor for ever: newcomers were let past it, and the next leave ended its visit.

**Fix.** A visitor is in the way of every newcomer on another host. Only a client that already has a hold there gets past it. Others get past it only once its migration is off, and a client with its token is still at the source. An independent reader, by a model, showed that without the token a late `--cancel` let a second VM in again. Without that exception, as a further independent test showed, a proxied destination that was killed kept them out even after `--cancel` (`Tokens.AToolReadsBesideAProxiedVmOnceItsMigrationIsCancelled`).

**Tried first, and taken out.** A visitor's hold listed the clients that might be its source, the disk followed once those had gone, and nobody else could write. That cured the second migration too, for a reader that is no VM.
But an independent test of it, by a model, found three faults: a second start with the VM's token still wrote, a dead destination denied a restarted VM its writes, and a third VM lost a disk that it only read.
It also failed 6 of the first 5,731 new seeds of the simulator, where the 100 that it had been run on showed nothing. A variant that moved the disk as soon as any listed client had gone took it from a running source.

**Rejected.** Taking the recorded writer for the source. That is merely the first client to open the disk, which may be the reader.

**The second migration.** `disk migrate` now always gives the destination an attachment. A further migration is then refused while the reader stays, and the VM runs on.

**Cost.** No new client, not even a tool that reads, opens the disk on the old host while the VM is a visitor. Beside a reader that stays, that lasts until the VM writes.

**Tests.** `MigratingBesideAReader` in `tests/unit/host/migration_test.cc`.
