# A local tool passes for a remote or proxied VM that is away

**Found by.** A lead from an independent test of the changes to holds, by a model. Tests that were written for it showed the rest.

**How it showed.** A tool came with the VM's token while the VM had no connection.

- On the VM's host it wrote, and then the VM came back and did too.
- On another host even `nbdinfo` took a remote VM's disk, as the VM's restart.
- One that only looked undid a `disk detach --force`, and kept a killed VM from starting on another host.

**Cause.** The tool shared the VM's hold. So each thing that a connection does to a hold needed its own exception for tools.

**Fix.** A tool that comes with a VM's token is a client of its own (`borrows_token`), as it already was beside a local QEMU. It never touches the VM's hold, and
does not write while that stands. It does not offer the token to another host. A tool that had the token first still shares the hold, and is refused by the same test of the record.

**Cost.** A remote or proxied client that was killed cannot be followed by a local tool that writes, until `disk detach --force`. That tool's first write then takes the disk from
the token, which needs replacing. Such a tool's opening is a commit, so it needs the metadata, and of `fio`'s processes only one writes.

**Considered.** One rule for all: displace only at a first write, and never a live process that is no proxy. But a restarted VM could then read a block before its
predecessor's late write lands on it. And only the lists tell a process from a proxy, so they would stay.

**Tests.** `Tokens.AToolDoesNotWriteWithThatOfAVmThatIsAway` and the six after it; `test_a_tool_leaves_its_disk_to_a_remote_vm_that_is_away`.
`AToolWaitsOutTheWritesOfAClientThatHasJustDied` needed the tool to win against the same requests. In its place are one test in which a tool has died, and one in which a VM has closed the disk.

**A lead that was gone.** A refused remote client does not close a writing `nbdcopy`'s connections: `ARefusedRemoteClientLeavesAWritingToolItsConnections` passed before this fix.
