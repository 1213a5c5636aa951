# An upgrade strands a remote VM that has no token

**Found by.** An independent test of the changes to holds, by a model, with real QEMU.

**How it showed.** A remote VM that 0.4.0 had let in with no token ran through the upgrade. At its first closed connection it was refused for good.

**Cause.** Its hanging up ended its hold, and only a live hold excuses it from needing a token.

**Fix.** Any remote client may be behind a proxy, so it keeps its hold when it hangs up, with a token or without.

**Cost.** If such a VM is killed, its disk needs `disk detach --force`.

**Test.** `Tokens.ARemoteVmThatAnOlderReleaseLetInWithNoneOutlastsItsConnection`.
