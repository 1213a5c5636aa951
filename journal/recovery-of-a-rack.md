# Taking over a rack's disks

When a quarter of a site died, the last of its 3,000 disks served after 8.5 to 12 s, where 3 are promised. A model built `bench/whole-site` and worked from its profile.
[scale.md](../docs/scale.md#the-whole-site-on-one-machine) has today's figures.

## What there is time for

Silence takes 1.5 s to count. The benchmark always loses etcd's leader too, and an election takes 1 to 2 s. That leaves about a second for two commits a disk.

The plan was one order, one survey and a few commits for each dead host. But managers already merge commits into transactions of 128. By the profile, a request cost etcd about 2 ms whatever it carried,
and a read is two or three requests, since a second member confirms it. Each takeover made five reads in turn. Beside them ran 13,000 commits for the survivors' epochs and
their destages, and background reads that mostly travelled alone. So the batching went beneath the logic of one disk, which has not changed: each still has its own order, claim, fence and history.

## Measured

8 nodes and 80 hosts of 150 disks give the metadata a whole site's work on ten cores, of which four are busy before the fault. Other work loaded the rest of the machine. Each column is one run, and
the first ran under `perf`. The last also has other changes of the same day, such as packed blocks.

| A rack with 3,000 disks is killed | Before | The managers' changes | The hosts' too |
|---|---|---|---|
| The last is claimed and surveyed, s | 5.72 | 3.57 | 3.04 |
| Its desktop has a new attachment, and has written, s | 8.39 | 8.57 | 6.07 |
| Mean time to read the chain, ms | 237 | 291 | 31 |
| The longest queue of ordinary commits at a manager | 3,900 | 8,100 | Not traced |
| The other desktops' longest wait, ms | 82 | 88 | 98 |

I did not measure the changes within a column one by one.

| Where | Change | The evidence |
|---|---|---|
| Managers | Failed commits are confirmed together, and a lost answer costs one read | [A collapse](bugs/a-burst-of-commits-feeds-itself.md) |
| | While urgent requests fill batches, each other lane sends one in 250 ms | Ordinary reads were nearly half of all requests to etcd |
| | [Commits to a dead leader](bugs/a-failover-waits-for-etcds-election.md) are given up | They held a sender for 2 or 5 s |
| | Hosts that are lost together are read together, and an order brings its disk's records | Five reads a takeover, now none for a clone of a flat image. The gain falls in the last column |
| | 2,048 moves at once, and one that lasts 2 s no longer counts | 512 stuck disks would have stopped all others for good |
| | No disk goes to a host that has been unheard for 0.75 s (last column) | Disks were given to dead hosts of the same rack that were not yet silent |
| Hosts | Epochs and destages take turns: 512 in the cluster, and at least two for a host | In the middle column. My reading is that a destage's commit waited for seconds under its disk's lock, and the attachment behind it |
| | Other hosts' logs are surveyed on the connections kept for `status` | By arithmetic, 6,000 handshakes at 400 hosts |

Priority at the managers alone gained the desktops nothing, as the middle column shows. The price of turns is that survivors go without a spare for longer: 1,046 of about 7,000 epochs had been replaced when the last desktop wrote.
A disk whose client waits needs no turn, and the destage of a lost copy begins within 20 s of its new epoch, as before.

## Handing a tail over

A platform may start a VM on another host than the failover chose. The owner then had to destage first, over links that were full. A takeover needs no destage, but waits out a lease of 1 s, which is far more than a usual
destage. So the owner tries for one lease, and then tells the other to take the disk over, as it does when the pool is full. It does so only while the logs would give a takeover its witnesses, since otherwise
its memory may be the last copy. Handing leases back would save that second. It needs a new message to the logs, and was not built.

## Not done

- **The full size.** A second try, with all the changes, began at a load of 66 on 32 cores. Seven of its 440 nodes and hosts had not registered after 130 s, the load reached 400, and 7,500 times
  a process found that no manager answered within 0.5 s. The first try had started at a like load, so the start may have become dearer in between. I did not find out.
- **The 3 s, for a desktop.** `disk attach` and the first opening made about eleven reads a disk in an early run, one after another, and now take as long as the takeover. They are the next thing to batch.
- **A thread for heartbeats.** Managers answer them on their one thread. In the collapse, on an overloaded machine, hosts said 91 times that no manager answered. No run on cores of its own that I traced had that.
- **One order for many disks.** A dead host's disks go to as many takers, so there is little to merge.
- **The start after a power cut.** Of 10.3 s in one run, etcd took 4.7 to answer, and nodes 2.1 more, probably to read their disks' records piece by piece. They now read 16 pieces at once. The next run took 11.7 s, and I did not trace it.
