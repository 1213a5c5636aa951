# A tool that is given a VM's token ends its hold

Found by an independent test of the reworked holds, by a model. After `qemu-img info` on a running VM's URI, `disk rm`
needed no force: at once behind a proxy, otherwise after the host's next restart.

**Cause.** Each opening replaced the witness, so the tool's exit passed for the VM's. Behind a proxy the tool ousted the
VM, and its goodbye was the token's last word.

**Fix.** A witness is replaced only after its exit, and dropped when a second process shares the token. A connection
that has ousted another, or that follows a writer's broken one, lets go only after a write or a flush. The first try
ignored every such goodbye behind a proxy, which left read-only drives held for good.

**Cost.** A token that was shared loses its witness.

**Test.** Tokens.AToolThatIsGivenOneLeavesItsQemuTheHold and AToolBehindItsProxyLeavesAVmTheHold, in tests/unit/host.

## A VM that has never written

It still lost its hold to a second tool, whose goodbye looks just like that of a read-only drive that has come back. So 0.5.0 returns
to the first try: after a break, a token's goodbye counts only after a write or a flush, unless it is from the QEMU that the hold names.
A read-only drive of a disk behind a proxy then needs `--force` if its connection ever broke. A tool that opens the disk
for writing flushes as it closes, and passes for the VM still. The test is Tokens.AVmThatHasNotWrittenKeepsItsHoldThroughAnyTools; it replaces
AReaderThatCameBackBehindAProxyLetsGo, which asked for the opposite answer to the same requests.

Once local tools had holds of their own, letting a proxy's goodbye count was tried again. The reader then let go, and that test failed: a tool can be behind the proxy too. It was taken out.
