# A migration outlasted a destination that had exited

**Found by.** A cluster test that failed once on a loaded machine. Its output was not kept, so the cause is from reading, and from staging it.

**Cause.** A QEMU whose migration is cancelled exits with no `DISC`, and the kernel closes its sockets before it is gone. A host that looked in between saw a VM that
had hung up and ran on, and rightly kept it next. Nothing made it look again. So `disk info` went on saying "migrating", and the owner went on destaging in haste.

**Fix.** `disk info` leaves out a migration whose destination has exited. The host looks again after 0.1, 1 and 10 s, and commits only if the process has gone.

**Test.** `MigratingVm.IsOverOnceItsDestinationHasExited`.
