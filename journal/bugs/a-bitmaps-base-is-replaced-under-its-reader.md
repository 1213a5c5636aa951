# A dirty bitmap's base was replaced under its reader

**Found by** an independent test of clients, by a model.

**How it showed.** QEMU had `x-dirty-bitmap` open against `mon`. That snapshot was removed and taken again, and the host restarted. QEMU reconnected, and called a changed MiB clean.

**Cause.** A base's plain name was looked up anew for each connection.

**Fix.** A namesake that replaces a base is always later than the snapshot that is being read. So a later snapshot of the same disk is a base only by its printed name. That needs no state, and holds over TCP and
through proxies. A local `nbdinfo`, which never reconnects, may still use the plain name.

**What failed.** Leaving the context unselected. QEMU 7.2 then never answered, long after its `reconnect-delay`. So the opening is refused too.

**Rejected.** Pinning the base to the reader's process, which helps only a local QEMU.

**Cost.** Other programs need the printed name for a bitmap against a later snapshot. Snapshots that 0.8.0 took have no number, and are ordered by their dates.

**Test.** `test_qemu_does_not_reconnect_to_a_bitmap_against_another_snapshot`.
