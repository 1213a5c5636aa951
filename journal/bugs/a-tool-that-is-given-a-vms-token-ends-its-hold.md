# A tool that is given a VM's token ends its hold

Found by an independent test of the reworked holds, by a model. After `qemu-img info` on a running VM's URI, `disk rm`
needed no force: at once behind a proxy, otherwise after the host's next restart.

**Cause.** Each opening replaced the witness, so the tool's exit passed for the VM's. Behind a proxy the tool ousted the
VM, and its goodbye was the token's last word.

**Fix.** A witness is replaced only after its exit, and dropped when a second process shares the token. A connection
that has ousted another, or that follows a writer's broken one, lets go only after a write or a flush. The first try
ignored every such goodbye behind a proxy, which left read-only drives held for good.

**Cost.** A token that was shared loses its witness. A VM behind a proxy that has never written still loses its hold to
a second tool: that has a test which is expected to fail.

**Test.** Tokens.AToolThatIsGivenOneLeavesItsQemuTheHold and AToolBehindItsProxyLeavesAVmTheHold, in tests/unit/host.
