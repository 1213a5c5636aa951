# After a restart of the host, another remote client locked the holder out

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** The second got EPERM and stayed connected. The holder was refused for as long as it did.

**Cause.** The one remote seat went to whoever came first, before the client was identified.

**Fix.** The seat has moved from the NBD server to the holds. The recorded writer takes it from another client that has
not written.

**Cost.** None.

**Test.** `tests/unit/host/tokens_test.cc`: `ARemoteWriterTakesItsSeatBack`.

**Rejected.** Refusing the newcomer: a holder that has vanished would keep readers out too.
