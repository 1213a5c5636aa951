# A vanished client waited for the managers

**Found by.** An independent test of the core by a record of its clients, by a model.

**How it showed.** With the only manager down, a remote VM that had been out of reach for 80 s could not reconnect.

**Cause.** Its parting could not be committed, and it had to wait for that commit.

**Fix.** The commit is not begun until a read shows that the metadata answers. Until any commit may have recorded the parting, the client can take it back.

**Cost.** A read for each vanishing. The client still waits if the managers fail between that read and the commit, or if another commit of the disk was tried meanwhile.

**Tests.** `test_a_vanished_client_reconnects_without_a_manager`.
