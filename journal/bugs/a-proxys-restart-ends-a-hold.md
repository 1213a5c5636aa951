# Restarting a proxy ended a running VM's hold

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** `disk rm` then removed the disk with no force.

**Cause.** A hang-up with a token suspended the hold, and a suspended hold is in nobody's way.

**Fix.** Behind a known proxy only a goodbye ends a hold. A hang-up counts as if the host had cut the connection.

**Cost.** A VM that is killed behind a proxy keeps its disk until `disk detach --force`, though the same token gets back
in at once on that host. The host sees the same thing in both cases, so promises 3b and 3c cannot both hold there; 3b
now says so. A proxy before the TCP port cannot be seen, and kept the bug until 0.5.0.

**Test.** `tests/unit/host/tokens_test.cc`: `AHoldOutlastsItsProxy`.

**Rejected.** A time limit: an idle QEMU never reconnects.

## Before the TCP port

TLS runs through such a proxy, and its end is a FIN with no goodbye, as a killed QEMU's is. So either that keeps the hold or a running
VM's disk can be removed. It now keeps it. This is a trade: a remote VM that is killed no longer frees its disk, against promise 3b.

Most of what a crash needs is kept. The hold notes that its client has *hung up*, and then yields to its own token on any host, so the
VM restarts with no command. A hold whose connection the host broke has no such note, and neither yields behind a listed proxy, as in 0.4.0.
What this risks takes two faults: the proxy restarts, and the VM is started a second time elsewhere. The first copy is then refused.

The standing hold also mends a crashed VM's token, which one read on another host used to make useless: that read is now refused. After a
client has *vanished*, or after `detach --force`, the documents promise that another host's opening takes the disk, and it still does.

**Test.** Tokens.ARemoteClientThatHangsUpKeepsItsHoldForItsToken and ARemoteVmThatHasComeBackIsNotReplacedByASecondStart;
`tests/cluster/test_proxies.py`, where `test_a_client_that_is_killed_out_of_sight_lets_go` is expected to fail.
