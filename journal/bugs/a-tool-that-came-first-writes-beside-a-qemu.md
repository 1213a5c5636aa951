# A tool that has a token first writes beside a QEMU, or beside another tool

**Found by.** An independent test of the changes to holds, by a model, with real QEMU.

**How it showed.** While `nbdcopy` was writing with a token, a local QEMU started with it and wrote. `nbdcopy` then overwrote that block.
Two `nbdcopy` with one token both succeeded too. With no token the second client gets EPERM.

**Cause.** The rule of one writer is between clients, and all connections with a token are one client. Only a QEMU that the record names as the
token's witness was told apart from the others.

**Fix.** One rule among a token's connections, at each one's first write (`Use::has_twin`): it is refused while another process that makes its own requests
is connected and has written. That needs no record, since a tool does not outlive its connection. `fio`'s jobs are processes, so two of that name count as one.

**Rejected, on paper.** Making tools witnesses. It would not cover a hold that a proxy had left, and a tool's exit would end an absent VM's hold.

**Wrong guess.** The first version waited with no limit for the connection of a process that had exited. A program that forks after it connects would have hung the writer.

**Cost.** A refusal takes 0.5 s, in case the other is just leaving. A refused connection stays refused, but its program may write after it reconnects.

**Tests.** `Tokens.AToolThatIsWritingWithOneKeepsOtherWritersOut`, `AToolThatWasRefusedAWriteStaysRefused`. `AToolWaitsOutTheWritesOfAClientThatHasJustDied` guards against the fix's own risk.

## A VM that starts while the tool writes

**Found by** an independent test of that fix, by a model, with real QEMU and `fio`.

**How it showed.** The VM's mere opening failed a job of `fio` that had not written yet. And the VM, refused its write, was allowed it after a restart of the host.

**Cause.** The VM joined the tool's hold, and only its connection was refused.

**Fix.** A tool that is writing lends its token as a QEMU does (`tell_from_tool`). A later process is a client of its own, whose refusal is recorded. A proxy is refused as it opens the disk.

**What is left.** Two QEMUs that both open a hold which a proxy has left, before either writes, are one client. The loser may write if it reconnects after the winner has exited.
`Tokens.ASecondQemuOnAProxysHoldShouldStayOutWhenItReconnects` is expected to fail.

**Tests.** `Tokens.AToolThatIsWritingKeepsItOnAllItsConnections`, `AQemuThatAToolKeptOutStaysOutWhenItReconnects`.
