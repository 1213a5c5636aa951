# A dead remote VM's write lands on that of its local restart

**Found by.** An independent test of the changes to holds, by a model, with real QEMU.

**How it showed.** A remote VM was killed with a write held up in the network, and started again with its token on the unix socket.
The old write then replaced an acknowledged one.

**Cause.** Two rules kept a token to one connection: a local tunnel is ousted, and a remote client waits for the seat. Neither covered
one connection of each kind. Narrowing the first rule to spare a VM from tools had widened the gap.

**Fix.** `Use::ousts`: a local connection ousts its token's remote one, and waits out its writes. A remote one ousts a local one that
has only read, and is refused while a direct one that has written is connected.

**Cost.** A local tool that is given a remote VM's token breaks the VM's connection, and loses its own when the VM comes back.
That proved too dear: see [a-tool-cuts-off-a-remote-vm.md](a-tool-cuts-off-a-remote-vm.md).

**Considered.** Refusing the remote client beside any local one would stall a VM for as long as a tool reads. Always ousting would let two VMs write in turn.

**Tests.** `Tokens.ARemoteConnectionDeliversNothingOnceThereIsALocalOne`, `ARemoteVmComesBackPastALocalReaderButNotPastAWriter`.
