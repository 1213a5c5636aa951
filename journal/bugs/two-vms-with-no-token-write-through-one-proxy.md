# Two VMs with no token both wrote through a proxy

**Found by.** The project's own list of known limits. An independent test, by a model, showed it on real processes.

**How it showed.** Both opened the disk through socat, and all their writes were acknowledged.

**Cause.** A proxy's process says nothing of the VM, so all clients behind proxies on one host were one client. So were
all whose processes the host could not see.

**Fix.** Such a client is refused at its opening, with the command that prints a token. Snapshots need none. One that
has a hold from 0.3.0 keeps it, so that an upgrade strands no VM.

**Cost.** A break: these clients need a token from their next start. One that still runs from 0.2.0 has no hold, and is
refused when its host is upgraded. Still open: remote clients of one machine with no token are one client. They connect
one at a time, but after a restart of the host the second can write before the first is back. Refusing them too would
refuse every remote URI that 0.3.0 documents.

**Test.** `tests/unit/host/tokens_test.cc`: `AClientBehindAProxyNeedsOne`, `OneThatAnOlderReleaseLetInWithNoneGoesOn`.
What is open: `tests/cluster/test_remote_clients.py`, `test_remote_vms_of_one_machine_are_told_apart_with_no_token`,
expected to fail.

**Rejected.** EPERM at the first write, which would let tools read: QEMU shows the reason for a refused opening, and
drops that for a refused write, so the guest would boot and fail with no word of why.
