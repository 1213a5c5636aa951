# Attempts to break the local fixes of 0.7.0

A model that wrote none of the fixes drove real processes through the command line and NBD, on one busy machine, with the program of 4820ea8 or a little later. Attachments
had another tester. "Under load" means guests that write, zero and read at random, and check every byte. Each row ran once, unless it says otherwise.

**No attempt lost data or got a wrong answer.** Two messages misled: [a late mount](bugs/a-late-mount-is-called-a-failed-drive.md), and
[a new command on an old manager](bugs/a-new-command-fails-obscurely-on-an-old-manager.md). Both are mended.

| Subject | Attempt | Result |
|---|---|---|
| Marks in the logs | The manager is killed, a write is answered, and 1 s later all is killed. Both its logs go back, or one does and the other is replaced | The disk stays down and is named. After `accept-loss` it has the write before |
| | Nodes and a host go to 0.7.0, are killed under load, and start as 0.6.0, three times | All data is right, and no node warns |
| `node replace-log` | Both logs of a node with two drives, three times, under load | Each drive waits, and `status` gives its own name, such as `node0.1` |
| | With old managers, mixed ones, and an old node; said twice; said before a restart that kept the log | A permission never outlasted a start |
| Checksums | A rolling upgrade under load with 1,500 clones. One manager is down, and returns as 0.6.0 | No checksum is written until that one is upgraded |
| | Managers are killed eight times, twice while records were being rewritten | Only the two `owned` records lacked a checksum in the end, as designed |
| | That cluster restores a backup of 0.6.0 | All is read, and the checksums come again |
| | etcd's folder from before the checksums is put back, with the others running or stopped | The alarm is raised, and no disk opens |
| `metadata restore` | By the manual, twice in a row: one member with or without its folder, and three with none to three wiped | As the manual says. Five disks that were attached at the backup needed `accept-loss`, as with 0.6.0 |
| | One of three keeps its data; one stays down; the restored one starts 15 s late | The backup wins. The second needs `start-without`, as `status` says |
| | With one member and with three: 0.6.0 restores and 0.7.0 starts; an upgrade before `resume-deletion`; 0.7.0 restores under old nodes; each release restores one backup in turn | No false alarm, and no refusal |
| Nodes' notes | Five kinds of change in a cluster with a node just killed, one frozen, or a manager just started; a creation in a new cluster, and with two nodes left | Exit 0 |
| | With one node left | Exit 3 after 3.1 to 3.2 s. Listings and exports work |
| SIGINT, SIGTERM | 14 runs of `disk rm`, with a host, etcd, managers or nodes frozen. Two had ended before the signal | Nothing changed in the 4 s after an exit, which took 1 s at most |
| Groups | 0.6.0 fills 12 nodes to 55% with clones, loses one, and says that it cannot be rebuilt. Hosts and managers are upgraded, and five nodes and two managers are killed in the next 10 s | The rebuild ended within 10 s, between the second kill and the third. All data is right |
| | Eight nodes are upgraded under load, six kills follow, and one is lost | Rebuilt, and all data is right. That a kill met a split was not shown |
| Numbered heartbeats | 31 kills and pauses of managers and nodes, with two drives each | No node exited. No node's memory was really restored |

**Seen once, and not explained.** After the folder from before the checksums was put back under a running host, and `resume-deletion`, the name that `disk attach`
had just printed was refused. Four more runs of that, and 24 rounds without the upgrade, opened it at once. So did five later runs each with 0.8.0 and 0.8.2.

**Left as it is.** A `node replace-log` for a running node stays good until its next start, however late, and `status` does not show it.

## The earlier finds

| Scripts | Result |
|---|---|
| A lost node of clones; Debian 13's etcd; a pool too large for ext4; multi-conn after INFO; a restarted member; `cache = "Off"`; the eight of the operator's commands | They pass |
| UEFI variables in a migration | The script no longer fits: it starts no `millpond-libvirt`. `test_every_kind_of_disk_follows_its_vm[firmware]` passes |
| A saved VM after `metadata restore` | It has no script. `test_a_managed_save_is_not_resumed_after_a_restore_of_the_metadata` passes |
| A refused restore under libvirt 11.3; removed data that stays readable | Not run |
