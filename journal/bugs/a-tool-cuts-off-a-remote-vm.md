# A tool that writes nothing cuts off a remote VM, and frees its disk

**Found by.** An independent test of the changes to holds, by a model, with real QEMU. It came with the fix of
[a-remote-write-lands-on-a-local-restarts.md](a-remote-write-lands-on-a-local-restarts.md), and was never released.

**How it showed.** `nbdinfo` with a remote VM's token closed the VM's connection. After `qemu-io` had read, the disk had no client:
another host's client wrote, and then the VM did again.

**Cause.** Every local arrival ousted the token's remote connection. And the flush of `qemu-io`'s close passed for the VM's return, so its
goodbye ended the hold.

**Fix.** A tool that no VM can run in or behind (`serves_no_vm`) ousts a remote connection only at its first write, which waits out that
connection's writes. Until then its flush does not speak for the VM. Any other local client may be the VM's restart, and ousts as it arrives.

**Cost.** Until such a tool writes, it may see a dead remote VM's late write arrive, as it would a live one's. `fio`, `nbdfuse`, `qemu-nbd` and
unlisted tools still close the VM's connection, and a flush and a goodbye from one of them still end its hold. So does a tool that writes and then closes.

**Rejected.** Ignoring only the flush of the connection that did the ousting: an idle VM does not reconnect, so a second tool would free the disk.
Deferring for every direct client: a restarted VM could read a block, and then have its predecessor's write land on it.

## Tools that write, and the other tools

That fix moved the cut to a tool's first write, so the tool and the VM wrote in turn. It left out `fio`, `nbdfuse`, `nbdublk` and `qemu-nbd`, and any tool still cut off a VM behind a proxy.

**Fix.** The case is gone: a tool ousts nobody and is ousted by nobody, and its write is refused while any other kind of client is connected with the token.

**Cost.** A VM that runs behind `nbdfuse` or `qemu-nbd` cannot take over from a dead tunnel whose connection lingers. It gets EPERM, and needs `disk detach --force`.

**What is left.** An unlisted tool, or one that is itself remote or behind a proxy, looks like the VM's tunnel, request for request.

**Tests.** `Tokens.AToolLeavesAVmItsConnectionAndItsDisk`, `AVmThatReconnectsLeavesAReadingToolItsConnection`, `AToolsFlushDoesNotFreeTheDiskOfAVmThatIsAway`,
`AToolsGoodbyeDoesNotFreeTheDiskOfAVmThatLeftMeanwhile`. The first replaces `ARemoteConnectionDeliversNothingOnceAToolHasWritten`, which needed the tool to win.
For a VM with no connection, see [a-tool-passes-for-a-vm-that-is-away.md](a-tool-passes-for-a-vm-that-is-away.md).
