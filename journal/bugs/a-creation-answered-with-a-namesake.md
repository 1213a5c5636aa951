# A creation answered with a namesake

**Found by** an independent test of the API, by a model. It was known issue 100.

**How it showed.** Between two attempts at `POST disks`, another call renamed the new disk and made one of that name. The answer had that one's id.

**Cause.** The answer was looked up by name, after the change.

**Fix.** It is read at the revision of the call's receipt, so it describes the disk or the snapshot as it was made. That takes two single reads, in place of a listing.

**Not chosen.** To put it in the managers' reply. Those of 0.9.0 would leave it out, and they write receipts too.

**Tests.** `test_a_repeated_creation_does_not_answer_with_a_namesake`, for a disk and for a snapshot.
