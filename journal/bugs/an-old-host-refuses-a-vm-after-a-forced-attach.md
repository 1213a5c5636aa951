# A host of 0.6.0 refused a new VM after a forced attach

**Found by.** An independent test of upgrades, by a model.

**How it showed.** The managers were upgraded. `disk attach --force` on an old host cut its VM off and exited 0, but the next VM was refused until the old QEMU had exited.

**Cause.** 0.6.0 bars a host while a client that lost the disk may run there, and its manager lifted the bar in `disk attach`. That code went with the bars, while old hosts still enforce them.

**Fix.** For such a host, `disk attach` changes the record as 0.6.0 did. The former client stays shut out.

**Test.** `test_a_forced_attach_lets_a_new_vm_in_on_an_old_host`, now also with a token. Both cases fail on 0.8.1.
