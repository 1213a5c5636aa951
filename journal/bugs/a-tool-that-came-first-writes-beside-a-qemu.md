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
