# Imports and exports failed when their host restarted

**Found by.** An independent test of the core, by a model.

**How it showed.** A host was restarted during `disk export`. The command exited 1, and suggested that the data had no good copy left. Imports and backups failed likewise.

**Cause.** Neither `qemu-img` nor the backups' own client reconnected.

**Fix.** Both reconnect for 20 s. `qemu-img` is given a block graph, since a URI cannot carry `reconnect-delay`. The backups' client repeats its batch, which is safe since no two of its requests overlap.
It also checks the snapshots' identities after each new connection. Without that, a backup whose base had been replaced could have gone on against the namesake's bitmap.

**What failed.** With `-f raw`, QEMU overrides the graph's top driver and then finds no file. The NBD node has to be the graph's `file`.

**What is left.** A command whose host is down just as it first connects still exits 1, as if it had been started a moment later. A second independent test, by a model, met that in 8 of 55 restarts at random times.

**Tests.** `tests/cluster/test_transfer_restarts.py`. It holds `qemu-img` still by making it trace into a small pipe, so the restart always falls inside the copy.
