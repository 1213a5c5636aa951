# Holding attachments against the simulator

By a model that had not written them. The guests and the checker were written from [the rules](attachments.md), before it read their code.

## The choices

| Question | Options | Chosen, and why |
|---|---|---|
| How is a stale save seen? | Look for a write between the save and the resume; compare reads | Reads. A VM reads up to 256 KiB of each of its ranges before it is saved, and again when it is resumed. That needs no model of rollbacks, resets or unanswered writes |
| When is a refusal wrong? | Only in a calm phase at the end; whenever nothing can explain it | Whenever. The history lists every command that may end an attachment, even if it failed. Strangers explain nothing. For a VM that has opened its disk, only force, a migration or a fault does |
| May two clients share a relayed name? | Yes, and excuse them; no | No. They pass for each other by design, and an excuse would also hide a tunnel's late write |

## What the checker no longer asks

- That a machine bars newcomers. The promise is gone.
- A tool may get EPERM beside a VM that has not written, since a VM is now the writer from its opening. In return a VM may get it only in a migration.
- A reader may get EPERM for a read once a destination has opened the disk. The destination waits only for the writer to leave.
- Another's write no longer shows that a killed relayed client is gone, if that was a reader or a destination. Those stay in use until force.

## What it found

Six faults, each with a staged test:
[two writers](bugs/a-migration-onto-its-sources-host-makes-two-writers.md),
[a stale save that fits](bugs/a-snapshot-fits-the-save-of-a-vm-that-came-back.md),
[an opening that outlives its client](bugs/an-opening-outlives-its-client.md),
[force that spares a name](bugs/force-spares-an-attachment-that-changes-process.md),
[a destination that hangs up](bugs/a-destination-that-hangs-up-loses-its-attachment.md) and
[a compaction](bugs/a-compaction-fails-a-vms-attachment.md).

More of the first failures were the checker's own, or the guests'. The first VM that seemed resumed on other contents showed a throttled read that
the VM's own next write had overtaken. Three more show the edges of the rules. `disk attach` prints a tool's name again and forgets its route, so
whoever had that name before may open it first. `disk migrate` prints the name of a migration under way again, even a relayed one. And `disk disconnect` passes
over a connection whose attachment has just ended.

## Whether it would notice

Each line is one change to the product, and 200 seeds.

| Change | Seeds that failed |
|---|---|
| A VM's or a relayed name takes a second connection | 122 |
| Any route opens a name | 74 |
| Any save fits | 28 |
| A rollback forgets the stopped VMs | 13 |
| A destination writes unconfirmed | 7 |
| Any process opens a name that is in use | 7 |

It does not cover renames, a VM with several disks, the reuse of a pid, or programs of 0.6.0.
