# A tool wipes a token's witness, and two VMs write

**Found by.** An independent test of the changes to holds, by a model, with real QEMU.

**How it showed.** An unlisted tool wrote with a running local QEMU's token. After one had merely read, or after an interrupted `nbdcopy`
before the VM's start, a second QEMU wrote beside the first. And a finished `nbdcopy` kept the disk if an earlier one had been interrupted.

**Cause.** Only listed programs borrowed a token. Any other joined the hold, which then lost its witness for good. And a hold with no
witness was always taken for that of a VM behind a proxy, even if only `nbdcopy` had ever had it.

**Fix.** While the witness runs, every process that can be told apart borrows, and any other client is refused. An unlisted borrower may be
a tunnel, so it keeps to one connection. A hold names a direct tool only while nothing else has had it: a QEMU becomes the witness of
such a hold, and a tool's goodbye ends it.

**Rejected.** Making a QEMU the witness of any suspended hold. That may be a remote VM's in an outage, and the QEMU a `qemu-img`, whose exit
would erase the hold and so let the VM back in after another writer.

**Still open.** For that reason a QEMU does not become the witness of a hold that a proxy, a remote client or an unlisted tool has left.
`Tokens.OneThatAProxyLeftShouldProtectTheNextQemu` is expected to fail.

**Tests.** `Tokens.NoOtherClientWritesWithThatOfALocalQemu`, `AnInterruptedToolLeavesTheNextQemuItsProtection`,
`AToolLetsGoThoughAnEarlierOneWasInterrupted`. Two more guard against the fix's own risks, and passed before it:
`ATunnelThatHasBorrowedOneStillHasOneConnection`, `AVmThatFollowedAnInterruptedToolKeepsItsHoldThroughOthers`.
