# Restarting a proxy ended a running VM's hold

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** `disk rm` then removed the disk with no force.

**Cause.** A hang-up with a token suspended the hold, and a suspended hold is in nobody's way.

**Fix.** Behind a known proxy only a goodbye ends a hold. A hang-up counts as if the host had cut the connection.

**Cost.** A VM that is killed behind a proxy keeps its disk until `disk detach --force`, though the same token gets back
in at once on that host. The host sees the same thing in both cases, so promises 3b and 3c cannot both hold there; 3b
now says so. A proxy before the TCP port cannot be seen, and keeps the bug.

**Test.** `tests/unit/host/tokens_test.cc`: `AHoldOutlastsItsProxy`.

**Rejected.** A time limit: an idle QEMU never reconnects.
