# UEFI variables were lost after a restart of the host

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** Under libvirt 9.0, the first variable that a guest stored after a restart of its host never reached the disk. The guest saw no error.

**Cause.** Without a reconnect delay, QEMU reconnects only after a request has failed. A disk's error policy has that sent again. The flash has none, and only logs the failure.

**Fix.** The hook refuses to boot a VM whose `<nvram>` is a Millpond disk with no `<reconnect>`, and says what to do. One that is restored or migrates goes on, since stopping it would save nothing.

**Rejected.** Having the service make QEMU reconnect: a write while the host is down would still be lost.

**Cost.** Before libvirt 9.2, the variables must be in a file.

**Test.** `test_every_kind_of_disk_follows_its_vm[firmware]`.
