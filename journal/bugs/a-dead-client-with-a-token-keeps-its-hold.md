# A client with a token that exits while its host is down keeps its hold

**Found by.** The project's own list of known limits. An independent test, by a model, showed it on real processes.

**How it showed.** 85 s later its disk could not be opened on another host.

**Cause.** A token has no process whose exit the host could see.

**Fix, in part.** A token's hold records the QEMU that last used it, if that is on the host's machine, and is suspended
once that has exited. For the rest no host can know. A remote VM that died unseen and one that is idle both send
nothing, for any time, and the idle one must keep its disk. Another local program may be a proxy that we do not know,
whose processes end with their connections. The refusal names `disk detach --force`.

**Cost.** One optional field in a hold, and a commit when another QEMU takes the token up.

**Test.** `tests/unit/host/tokens_test.cc`: `ALocalQemuThatExitsUnseenLetsGo`. What is left:
`tests/cluster/test_holds.py`, `test_a_client_with_a_token_that_exits_unseen_lets_go`, expected to fail.

**Rejected.** A time limit, or asking the client's machine: see
[holds.md](../holds.md#remote-clients-that-vanish-while-their-host-restarts).

**Tried, and taken out.** A remote client's hanging up ended its hold, as in 0.4.0. Eight tests failed, among them `AToolDoesNotWriteWithThatOfAVmThatIsAway`: a killed client and a restarted tunnel
close a connection alike, so promises 3b and 3c cannot both hold there.

## With attachments

They lost the first half: even a local QEMU's token stayed in use after its exit. An attachment already names the local process that opened it last. If that is a QEMU, and no `qemu-nbd` or storage daemon, its exit now makes the attachment idle.

**Tests.** `Attachments.ALocalQemuWithATokenLetsGoByExiting` and `test_a_client_with_a_token_that_exits_unseen_lets_go`. A third of the simulator's local tokens are such a QEMU's, and its checker excuses none that stays held.
`test_a_client_that_is_killed_out_of_sight_lets_go` is still expected to fail.
