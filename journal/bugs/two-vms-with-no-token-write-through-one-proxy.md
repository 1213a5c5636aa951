# Two VMs with no token both wrote through a proxy

**Found by.** The project's own list of known limits. An independent test, by a model, showed it on real processes.

**How it showed.** Both opened the disk through socat, and all their writes were acknowledged.

**Cause.** A proxy's process says nothing of the VM, so all clients behind proxies on one host were one client. So were
all whose processes the host could not see.

**Fix.** Such a client is refused at its opening, with the command that prints a token. Snapshots need none. One that
has a hold from 0.3.0 keeps it, so that an upgrade strands no VM.

**Cost.** A break: these clients need a token from their next start. One that still runs from 0.2.0 has no hold, and is
refused when its host is upgraded.

**Test.** `tests/unit/host/tokens_test.cc`: `AClientBehindAProxyNeedsOne`, `OneThatAnOlderReleaseLetInWithNoneGoesOn`.

**Rejected.** EPERM at the first write, which would let tools read: QEMU shows the reason for a refused opening, and
drops that for a refused write, so the guest would boot and fail with no word of why.

## The other ways, in 0.5.0

| Two VMs were one client because | Now |
|---|---|
| They were remote, on one machine | A remote client needs a token. A setting that brought the old rule back was built and removed: a token serves every use |
| `hidepid` left their proxy a pid and no name | A process with no name needs a token |
| They shared `qemu-storage-daemon` | It needs a token, as a proxy does |
| They were local QEMUs with one token, as when a VM is started twice | The second is a client by its process, and its hold notes the token, so that it stays one after the first has exited. The commit looks again, since both may open at once |

The first three are breaks. A client that has a hold goes on until it lets go.

**Test.** Tokens.ARemoteClientNeedsOne, AProcessThatIsHiddenOrMadeToBeSharedNeedsOne, ASecondQemuThatIsGivenOneNeverWrites and
OfTwoQemusThatStartAtOnceWithOneOnlyOneWrites; `tests/cluster/test_proxies.py` and `test_remote_clients.py`.

**Rejected.** Refusing a remote client only when there is doubt, after a break: the rightful VM would lose its disk at its host's first restart, and not be
told at its start. Serving it read-only: QEMU would fail with no word of a token.

**What is left.** Two remote or proxied VMs that are given one token: the second looks like the first, reconnecting
(Tokens.OfTwoVmsThatShareOneBehindAProxyOnlyOneShouldWrite, expected to fail). And an unlisted program that serves several VMs with no tokens.
