# Both copies of a write are lost

**Found by.** A model's reading of the project's own notes, then shown on real processes.

Two copies cannot survive these. What matters is that each is reported where any evidence remains. The tests are in
`tests/unit/host/both_copies_test.cc`.

**Nodes are killed and two logs replaced, with data unsettled.** Reads give EIO, `status` says that data has no copy left, and
`check` names the disk: `LogsThatAreReplacedAfterAKillAreReported`. Only writing every byte twice would prevent it.

**A block rots unread, and its partner is lost.** Reads give EIO, and `status` and `check` name the disk:
`UnreadRotAndALostPartnerAreReported`. On real processes, with the rotten node left running, the block was still read back rightly,
presumably from that node's cache, while `status` already named the loss.

**Both logs are put back to old copies, and the host is lost.** Unless a later write, a snapshot or an epoch's end showed that the write
existed, the disk opened with older bytes and health was `ok`. An old copy has the same id, and nothing showed its age.

*Fix.* Each host keeps its disks' marks in one record of the metadata, which it rewrites twice a second while they change. A claim copies
the mark to the open epoch, and the takeover treats it as any mark: the disk stays down until those records are back, or `accept-loss`. That
holds whatever took the records, also rot, or a log that was put back before a restore. Tests: `LogsThatArePutBackAreReportedUntilTheRealOnesReturn`,
`ALossThatOnlyAMarkShowsCanBeAccepted`, and `test_a_log_that_was_put_back_does_not_vouch_after_a_restore`.

*Cost.* Up to 20 commits a second in all, of about 25 bytes for each written disk of the host, and one more read in a takeover. No write waits for them.

*What that left.* The writes of a host's last half second, or of 50 ms for each host if there are more than ten, and those made while the metadata was away
or by a host of 0.4.0. After a restore, likewise those just before the backup. If only they are lost with both logs, every drive and the metadata are just as if they had never been sent, so no
judgement could tell. Only a third durable copy before each answer would, which is `copies = 3`.
Two tests showed it, and were expected to fail: one put both logs back, and one put one back and lost the other.

*Tried, and taken out.* Making the metadata that third place: a host stored its marks without a pause, and answered a write only once its mark was there. Those two tests and
`RotInALastWriteIsReportedAfterACrashAtOnce` then held. But a lone write took 5.7 ms in the simulator, not 0.6 ms, and none was answered while the manager was down, against the promise that attached disks go on.
The two cannot both be had: a write that is answered without the metadata leaves no trace in it. A shorter pause only narrows the gap.

*Rejected.* A log's position, kept by its pool: a machine that is put back takes its pool along. The same in the metadata: an old copy that runs on
passes the position, and the real log then looks old, so it needs a history of boots; and it would alarm for disks that lost nothing. Marks in the renewals to the
third log: that one may be put back too, or not exist. Marks in each disk's record: a commit for each disk, under the lock that destage needs.

## Marks go with the renewals too

The gap above is 20 s at 400 hosts, and has no end while etcd is away. Rejecting the third log was a mistake: that it may go back too is a
reason to keep the metadata as well, and no reason to do without it.

**Fix.** Each renewal carries the marks of the disks that have a tail. A log stores one unless its own records show as much, and gives it to surveys.
That leaves 0.2 s to the next renewal, and up to 0.1 s more if the third log is killed too.

| Where a log keeps a mark | |
|---|---|
| The note in its first blocks | 4 KiB holds 170 marks, and a site of 12,000 disks with 30 drives needs 400 on each |
| As a record in the index | Not built. Each idle disk would hold a chunk and the floor on its spare, count in admission, and be asked for destage over a connection that it lacks |
| As a listing that holds no chunk, and is written again when its chunk goes | Chosen. Space, admission and the compactor do not know of marks |

**The format did not change.** A mark is a listing with the number 0, which 0.6.0 takes for a destaged zeroing. On real processes, nodes of 0.6.0 started on logs
that held one, served the disk, and passed `check`.

**Cost.** A first choice writes nothing, since it has the records. A spare writes 56 bytes twice for each risen mark, in a batch that it writes anyway, or in at most
20 empty ones a second. A mark that has not risen writes nothing. In one storm each of 120 desktops on 4 hosts for 15 s, the three logs wrote 1,035 MB with 0.6.0 and 1,035 MB now.
The machine was too busy to compare times. The simulator's 17 drills kept their targets. It has not been run at 400 hosts.

**What went wrong.** With 12,000 marks in a log of 4 MiB, writing them filled chunks, which made them due again: 6.5 MB a second from an idle log. Marks that would take
over a quarter of a chunk are no longer written again. With the least default log, 1 GiB, that is about 9,000 marks on one drive. The metadata has the older ones.

**`MarkKeeper` stays.** It is the only witness if all three logs go back, as when every node's volume is rolled back together, and in a cluster of two nodes.
It no longer commits for a disk that was destaged first. Since 0.8.2 all hosts together may make 100 commits a second, not 20, so its gap is 4 s at 400 hosts:
`SoTheyAreAsSoonAmongFiftyHosts`. That is a twentieth of what [managers were shown to carry](../../docs/scale.md#what-managers-carry), and was not measured.

**Tests.** `LogsThatArePutBackToBeforeALastWriteAreReported` and `ALogThatIsPutBackToBeforeALastWriteAndALostPartnerAreReported` now have the manager down and wait 0.3 s.
Both fail if logs ignore the marks. `AWriteThatIsLostBeforeTheNextRenewalLeavesTheDiskAsItWasBefore` holds what is promised of the rest, and `tests/unit/logstore/marks_test.cc` the log's side.

**A test that passed by its seeds.** The changed timing failed the set-up of `WedgedBehindAnother`, which needs one disk to stay stuck while another gets room. It paused the first's host, which a failover
could outrun, and a pool could set aside enough of that room for both. The host is now cut off from the manager, and the room is too little to set any aside. The set-up holds on 40 seeds.
