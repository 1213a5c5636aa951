# Imports and exports failed when their host restarted

**Found by.** An independent test of the core, by a model.

**How it showed.** A host was restarted during `disk export`. The command exited 1, and suggested that the data had no good copy left. Imports and backups failed likewise.

**Cause.** Neither `qemu-img` nor the backups' own client reconnected.

**Fix.** Both reconnect for 20 s. `qemu-img` is given a block graph, since a URI cannot carry `reconnect-delay`. The backups' client repeats its batch, which is safe since no two of its requests overlap.
It also checks the snapshots' identities after each new connection. Without that, a backup whose base had been replaced could have gone on against the namesake's bitmap.

**What failed.** With `-f raw`, QEMU overrides the graph's top driver and then finds no file. The NBD node has to be the graph's `file`.

**Tests.** `tests/cluster/test_transfer_restarts.py`. It holds `qemu-img` still by making it trace into a small pipe, so the restart always falls inside the copy.

**The first connection.** An independent test of that fix, by a model, found that 8 of 55 transfers still failed: no export tried its first connection again. It does now, unless the host answers with a refusal.
libnbd gives ENOENT both for a missing socket and for an unknown name, so the two are told apart by whether the server still negotiates. qemu-img cannot tell them apart, so libnbd connects first.
The test is `test_an_export_that_begins_while_its_host_restarts`.

**The last five seconds.** A third test found that a host that was back after 15 to 20 s was missed: QEMU tries after 0, 1, 3, 7, 15 and 31 s. It is now given twice the time.

**Signals.** A fourth found that both waits ignored SIGTERM, for 20 s each. They now look for it between tries: `test_an_export_that_waits_for_its_host_can_be_stopped`.
