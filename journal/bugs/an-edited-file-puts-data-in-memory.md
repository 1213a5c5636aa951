# An edited configuration could put data in memory

**Found by** reading, and then shown by an independent test of the operator's tools, by a model.

**How it showed.** `init` refuses `/tmp` and tmpfs. With the path edited afterwards, or a drive added by hand, a node and a member of etcd started in silence, and would have lost their data at the next boot.

**Cause.** A role refused only [systemd's private `/tmp`](../places-for-data.md), so as not to stop machines that keep data in `/home` with a drop-in. That reason does not cover places that a boot empties.

**Fix.** A drive, as it opens, and a member of etcd refuse `/tmp` and memory, unless the configuration is in such a place too. `/var/tmp` outlasts a boot, so it is still refused only where it is private.

**Cost.** A machine that keeps its data there today does not start until the data is moved.

**What remains.** A trial whose configuration is in `/tmp` may keep its data there, as the manual says.

**Test.** `test_a_role_keeps_nothing_in_memory`.
