# A desktop with a token did not boot after a crash

**Found by.** An independent test of [the resets at a boot](a-desktop-boots-on-its-last-users-data.md), which caused it, by a model.

| How it showed, with `on-stop --reset` | Cause |
|---|---|
| QEMU was killed behind a proxy. Every later start was refused | A killed client's token stays in use, and a reset refuses a disk that is in use |
| The machine died, with the token on its host's own socket. The first start was refused | The manager's question made the host list the dead QEMU, and the manager took that for a later run |

**Fix.** Before it reports the stop, the host tidies the record. It also makes the booting VM's own token idle, if that is hidden and has no connection. A token has one client, which could take it over anyway.

**Rejected.** Doing that in the manager: late word of a stop names the token too, and the next run may be between two connections.

**Wrong guess.** That a token from `disk migrate` would not outlast a reset. It does.

**Cost.** One more read at each such boot. A hidden VM that is started twice, while the first is cut off, has its disk reset.

**Test.** `OnStop.AVmWithATokenBootsAfterACrashButNotBesideItself` in `tests/unit/host/vm_orders_test.cc`.
