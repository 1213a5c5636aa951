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

*What remains.* The writes of a host's last half second, or of 50 ms for each host if there are more than ten, and those made while the metadata was away
or by a host of 0.4.0. After a restore, likewise those just before the backup. If only they are lost with both logs, every drive and the metadata are just as if they had never been sent, so no
judgement could tell. Only a third durable copy before each answer would, which is `copies = 3`.
`LogsThatArePutBackToBeforeALastWriteAreReported` shows it, and is expected to fail. So is `ALogThatIsPutBackToBeforeALastWriteAndALostPartnerAreReported`, in which one log is put back and the other lost.

*Tried, and taken out.* Making the metadata that third place: a host stored its marks without a pause, and answered a write only once its mark was there. Those two tests and
`RotInALastWriteIsReportedAfterACrashAtOnce` then held. But a lone write took 5.7 ms in the simulator, not 0.6 ms, and none was answered while the manager was down, against the promise that attached disks go on.
The two cannot both be had: a write that is answered without the metadata leaves no trace in it. A shorter pause only narrows the gap.

*Rejected.* A log's position, kept by its pool: a machine that is put back takes its pool along. The same in the metadata: an old copy that runs on
passes the position, and the real log then looks old, so it needs a history of boots; and it would alarm for disks that lost nothing. Marks in the renewals to the
third log: that one may be put back too, or not exist. Marks in each disk's record: a commit for each disk, under the lock that destage needs.
