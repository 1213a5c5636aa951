# A reader that is killed frees the disk of a VM that is away

**Found by.** A test that was written to guard another fix, and failed before that fix.

**How it showed.** A VM behind a proxy had lost its connection. A local QEMU opened the disk with the VM's token, read, and was killed. `disk reset` then needed no force.

**Cause.** A goodbye from such a reader was known not to speak for the VM. Its hanging up was not, and suspended the hold that they share.

**Fix.** `Use::note_parting` asks the same question of both endings.

**Test.** `Tokens.AQemuThatOnlyReadsAndExitsLeavesAProxiedVmItsHold`.
