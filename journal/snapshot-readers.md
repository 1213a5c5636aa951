# Who reads a snapshot

Nothing recorded a snapshot's readers. `snapshot rm` exited 0 and cut a running one off, the cleaner deleted segments under a host
that had not heard of their move, and a printed name opened on every host. Two tests were expected to fail for it.

## Where the attachments are kept

None of the options that lost was built. The sizes are estimates.

| Option | Why not |
|---|---|
| In the snapshot's record, as a disk's are | About 100 bytes each. 2,000 VMs with one CD would race for one record, and write it 2,000 times at up to 200 KB |
| A key for each reader | A commit cannot expect that a range is empty, so a removal could miss one that had just come |
| Nowhere: a removal asks every host | A host that has restarted forgets its idle VMs, and 12,000 removals would each ask all hosts |
| **The hosts in the snapshot's record, and the attachments in one record for each host** | Chosen. The snapshot changes once for each host, and the openings that wait on a host share a commit |

An attachment is made at the opening, and not by `disk attach`. So it does not matter how the client came by its name, and a reader
of 0.8.4 gets one as it reconnects. Opening a snapshot now costs a commit.

The cleaner waits for a listed host unless the managers count it as silent. Without that exception a dead host would have stopped
the cleaning of a whole chain until the pool ran short.

## Names

0.8.4 promised that a printed name opens on any host, and libvirt carries one from host to host in a VM's XML. So that name, the
snapshot's id, stays for whoever names no host. With `--host` the token is a hash of the id and the host, and needs no record.
Keeping one name and listing its hosts would have cut off the names that 0.8.4 had printed, since nothing recorded those.

## What was left

A standby's last point, or a backup's base, that is being read when its successor comes stays as an ordinary snapshot, as one that is
protected does. Waiting for the reader would have held up the following or the backup.

A forking proxy was at first taken for the reader. Its child exits with a restart of the host, so the snapshot could then be removed under a VM. A known proxy now counts as a remote client.

A local reader that closes its broken connection keeps the snapshot until it exits. A drive that is reconnecting has closed its socket too, so ending the attachment then would cut that one off.

No host can end a remote reader's attachment after its own restart, either. Take two runs: in one the reader closes its dead connection, and in the other it stays idle, to read again in a month.
Neither sends anything that the new process receives, so the host acts alike in both, and promise 4d forbids a removal in the second. Only connections that outlive the host's process would tell them apart, and not after a power cut.
