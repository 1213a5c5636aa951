# An old write lands through a proxy that the host does not know

Found by an independent test of the reworked holds, by a model. With the host in a container, or any proxy that was not on
its list, a dead tunnel's write landed on a newer one. Restarting such a proxy also ended an idle VM's hold.

**Cause.** A proxy was known by its program's name, so the list failed open. 0.4.0 added only processes with no name.

**Fix.** The list is now of the programs that speak for themselves: QEMU, libnbd's tools, fio and our own. With a token, any other
local process has one connection, the newest, and its hanging up ends no hold. Only a connection that may be a tunnel is ousted, so a
script that is given a VM's token does not cut a direct QEMU off. The old list now says only who is refused without a token.

**Cost.** A break: the processes of an unlisted program can no longer write side by side by sharing a token. One process needs no
token, and may have many connections. A client with a token that ends without `NBD_CMD_DISC` keeps its hold.

**Test.** Tokens.AnyProcessThatIsNotKnownMayBeATunnel and AKnownToolsProcessesShareOne, in tests/unit/host; tests/cluster/test_proxies.py.

**Rejected, on paper.**

- Fencing an older connection only where a newer one has been. Workers with ranges of their own would go on, but an unanswered write
  could still appear later elsewhere, against promise 3, and every request would add to a set of ranges.
- Sparing connections that were opened together, before any request. A reconnected VM's first request can be the write that is held up.
- Looking at what the process has open or mapped. The host's user may not.
- Knowing QEMU by its handshake. libnbd can send the same.

**What is left.** An unlisted proxy with *no* token. Open, open, write on the second, write on the first: that is also a script
with two connections, which is promised to work. So no rule can serve both, and Tokens.AProxyThatIsNotKnownShouldBeSafeWithNone is expected to fail.

## Tools' names

Attachments left that case for the name that a plain `disk attach` prints. The script can be told apart after all, by asking it: that name now takes one connection, unless the attach has `--multi-conn`.
fio, `qemu-img`, `nbdcopy` and `nbdinfo` still get several, since they are no proxies. That list fails closed. The list of proxies stays, for its early advice and for plain names.

**Cost.** A script with several connections needs the option. Names that were printed earlier keep theirs.

**Tests.** `Attachments.AnUnknownProxysOldWriteDoesNotLandOnANewerOne`; `test_a_script_has_one_connection_unless_it_asks_for_more`. Half of the simulator's tools have one connection.

**What is left.** Plain names under `open_by_name`, which [no default turns on](dev-up-opens-any-disk-by-name.md).
