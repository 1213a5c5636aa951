# A snapshot was removed while its reader's tunnel restarted

**Found by.** An independent test of the core by a record of its clients, by a model.

**How it showed.** socat was restarted under a QEMU that read a snapshot. `snapshot rm` exited with 0, and the guest's next read failed.

**Cause.** A hang-up counted as a reader's end, though the connection was a proxy's.

**Fix.** A remote or proxied reader that hangs up keeps its attachment, as a disk's client does.

| Option | |
|---|---|
| Keep it for 75 s | An idle QEMU reconnects only at its next request, so this only makes the window later |
| Keep it unless requests were in flight | The host cannot tell: the replies may be in the tunnel |
| **Keep it** | Kept |

**Cost.** A killed remote or proxied reader keeps its snapshot until another from its machine has come and gone, or `--force`. That stands in known issue 21. Issue 83 is the other side of the same guess. Both need a name for each reader, where one name now serves any number.

**Tests.** `test_a_snapshot_stays_while_its_readers_proxy_restarts`.
