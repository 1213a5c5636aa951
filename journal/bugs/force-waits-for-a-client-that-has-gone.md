# Force waits for a client that has gone

Found by an independent test of the reworked holds, by a model. `disk reset --force` tried for a minute and exited 3.

**Cause.** Another host had erased its client's hold. The owner compared the clients that force was meant for with its
cached record, and refused before any commit could refresh that.

**Fix.** The owner rereads the record first.

**Cost.** One metadata read for each forced command.

**Test.** Force.IsNotHeldUpByAVisitorThatHasGone, in tests/unit/host.
