# A tool that has a token first writes beside a QEMU, or beside another tool

**Open.** 0.4.0 has it too. No fix has been tried.

**Found by.** An independent test of the changes to holds, by a model, with real QEMU.

**How it showed.** While `nbdcopy` was writing with a token, a local QEMU started with it and wrote. `nbdcopy` then overwrote that block.
Two `nbdcopy` with one token both succeeded too. With no token the second client gets EPERM.

**Cause.** Only a QEMU is a witness, so a tool lends its token to nobody. `add_hold` takes a tool's hold for vacant even while the tool is
connected and has written. Both then count as one client, and neither ousts the other.

**What might work.** Refuse a direct client's change while another process's connection with the token has made one. But `fio`'s jobs are
separate processes that must share a token (`Tokens.AKnownToolsProcessesShareOne`).

**Test.** `Tokens.AToolThatIsWritingWithOneShouldKeepOtherWritersOut` is expected to fail.
