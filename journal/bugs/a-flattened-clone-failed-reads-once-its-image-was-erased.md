# A flattened clone failed reads once its image's tenant was erased

**Found by.** `tests/cluster/provider.py`, by a model: after 4 of 115 erasures.

**How it showed.** `disk flatten` had finished and `tenant rm --erase` exited 0. A guest that had the clone open throughout then got EIO. So does a client of one of its snapshots. The stored data was whole.

**Cause.** If a clone has a snapshot, a manager gives the new parent to a frozen layer, and a host may go on with the old chain. That is meant to be safe: once a segment is gone the read fails as stale,
and the host loads the chain again. An erasure takes the key before the segments, and a missing key was final.

**Fix.** A read that lacks a key loads the chain again too. It fails if the present chain needs that key. Having the erasure wait for hosts to reload would not cover one that is away.

**Test.** `tests/cluster/test_tenants.py`: `test_clients_read_on_when_the_tenant_of_their_former_image_is_erased`.
