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

**A hold that a proxy has left.** For that reason a QEMU at first did not become the witness of such a hold, and a second start wrote beside it. It now does at its
first write, unless it is a tool: by then it is the token's VM. The commit is made in the background, so that no write waits for etcd, and until then
[the host's memory](a-tool-that-came-first-writes-beside-a-qemu.md) keeps a second one out. If the host dies before that commit, the first of the two to write afterwards keeps the disk.
The test is `Tokens.OneThatAProxyLeftProtectsTheNextQemuThatWrites`.

**Tests.** `Tokens.NoOtherClientWritesWithThatOfALocalQemu`, `AnInterruptedToolLeavesTheNextQemuItsProtection`,
`AToolLetsGoThoughAnEarlierOneWasInterrupted`. Two more guard against the fix's own risks, and passed before it:
`ATunnelThatHasBorrowedOneStillHasOneConnection`, `AVmThatFollowedAnInterruptedToolKeepsItsHoldThroughOthers`.
