# After a recovery of the metadata, a host called its own disk busy

**Found by.** The simulator, in seed 13000113 of 0594c287.

**How it showed.** etcd was emptied twice, with a power cut. For 2 s after the second recovery, libvirt's hook was refused with "another process has started as host2", though there was none. No data was at risk.

**Cause.** The recovered metadata named the host's earlier run, so the host was registering again, and waiting for that run to be called silent. Meanwhile it took any other run in its record for a later one, and answered `busy`, which callers take as final.

**Fix.** It answers `unavailable`, as it does while it starts. That is true in both cases: a host that has been replaced stops as soon as it tries to register.

**Test.** `AHostThatMustRegisterAgain.DoesNotCallItsOwnDisksBusy`, and the break `attach-waits-for-registration`.
