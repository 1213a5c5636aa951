# `verify` passed a disk whose newest record was lost

**Found by** a reading of the manual against the promises.

**How it showed.** It named the record as perhaps unfinished, and exited 0. For the same reason, an interrupted `backup rm` in a full bucket left layers and packs that no repetition found.

**Cause.** A layer with no record looked the same whether or not it had ever had one.

**Fix.** Every backup puts a marker before its layer, and the layer says so. A marker goes only once the record's name is taken, so a layer with neither has lost its record. `verify` fails for it, and `backup rm` takes it, also with deletions alone.

**Options.** Comparing with the metadata would cost backups nothing, but `verify` must need no cluster. Deleting records last in a full bucket would reopen the race with a backup that builds on one.

**Cost.** Two more requests for a backup of up to 128 KiB. Larger ones had markers already. Such a small point of 0.9.0 is still only named as unfinished, unless pruning has merged its layer.

**Tests.** `ANewestPointThatHasLostItsRecordIsAFaultUntilItIsRemoved`, `AnInterruptedBackupIsNoFault`, `AFullBucketIsFreedByARemovalThatIsInterruptedAndRepeated` and `test_a_lost_newest_record_fails_the_verification`.
