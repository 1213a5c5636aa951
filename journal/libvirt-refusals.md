# The hook refuses what it cannot check

Five known bugs had one shape: evidence was missing, and the hook let the VM start. Each had, or now has, a test under the real libvirt, in `test_libvirt_refusals.py`.

## A save with no checksum

The service finds a save's file through libvirt's helper, and misses one that is instant, sparse or out of root's reach. An older save could then be given its stamp.

| Option | Verdict |
|---|---|
| Refuse every such save | The tests' own VMs, of 16 MiB, often save too quickly to be seen. So would any sparse save be refused |
| The file's time is within seconds of the voucher | An edit just after the save passes, and so does one just before it |
| **The file's time lies between the job's start and the hook `stopped`** | Taken. libvirt writes the file's last byte in between. The only slack is 10 ms at the start, for the kernel's coarse clock |

A plain `cp`, an edit, or a file server's wrong clock now costs an `allow-resume`, and only for a save with no checksum. So does such a save of 0.8.4, whose voucher has no times.

A VM that has only snapshots has no disk to hold a voucher. Its machine now keeps the stamps of its last 64 saves, which replaced a note of its drives that did not outlast a reboot. Another
machine refuses its save. To keep them with the snapshot would have every reader write its image's record.

## A migration with old XML

The destination sees only the XML that it is given. Whether the source has a medium open proves little: an idle CD has no connection after a restart of the host. To refuse on that alone
would have stopped every VM with a CD from migrating after each upgrade.

So the source's service shows a checksum of the VM's media, with a hard link to the status that it came from. libvirt replaces that file at each change, so a service that hangs leaves
no stale word. With neither that nor an open connection, a VM with a medium is refused. One with none may still leave a host that is down.

A handover is shown by a link too. A second link to the same status would have kept that one's count at two after libvirt had resumed the VM, so this link is made from an open descriptor,
and never to such a status. The question goes through the destination's own host, since a hook that has only a host's credential may not list hosts.

## Drives that a restart would fail

Every boot, restore and migration needs `<reconnect>`, or policies that say `stop` or `report`. libvirt lets a hook rewrite the XML of a restore or a migration, but not of a boot,
so adding the policies would have mended only two ways of three, and behind the operator's back.

`virsh blockcopy` keeps the old `<driver>`, libvirt 9.0 drops `<reconnect>`, and no hook runs. `disk attach --vm` cannot tell a copy from a plug. So it refuses while any writable drive
lacks the policies, unless it is told that the drive is new. Holding the copy's writes until the service had seen its XML would be exact, but fails with an error that names no cause.

**What is left.** No hook sees a drive that is plugged with hand-written XML, or an empty CD drive with no policies that gets a snapshot. `libvirt check` names those VMs.

## Resets at a stop

A reset used to hang on the order that voided a stopped VM's stamps, which vouchers had replaced. It now has its own, which spares a disk whose save has been vouched for. A boot resets
even then. Its first write would void the save anyway, and to spare it would hand the last user's disk to the next.
