# A recorded loss ended when its evidence had gone, and the disk served older bytes

**Found by.** An independent test of the fixes to restores, by a model. It found two ways (`a-copied-record-vouches-for-a-gap.md`,
`a-removed-node-forgets-its-damage.md`); the others came from reading the code.

**How it showed.** A disk that rightly stayed down came up by itself, with older bytes, and health was `ok`.

**Cause.** Every takeover judged the logs afresh, and cleared the loss if it found nothing wrong. That is also so when the one record
whose mark showed a hole is gone, or when an old copy takes the place of one lost log. A client's opening always did this. The host's
own retry made it happen unasked.

**Fix.** The loss on record says what must come back (`host/appender/loss.h`), and `judge` keeps it, adding what it finds later:

| What was found | What ends it, besides `accept-loss` |
|---|---|
| A hole below a mark, or a record that a log lists and does not give | Every record up to that one has been read |
| No sound log can say where the records end | Every log that the open epoch names is back, with its id and undamaged |
| The logs were reused after a backup | Nothing |

**Cost.** If only one of two lost logs comes back, or the epoch knows no ids because it is from 0.3.0, the disk needs `accept-loss`,
which keeps all that is there. A takeover of such a disk waits for every member to answer or be removed.

**Old copies of every lost log** still ended the loss, until [hosts kept their marks](both-copies-of-a-write-are-lost.md) in the metadata:
`Checking.OldCopiesOfEveryLostLogDoNotEndALoss`. Copies from after the last mark was kept still do. A host of 0.3.0 judges as before.

**Tests.** `tests/unit/appender/history_test.cc`: `RecordedLoss`. `tests/unit/host/check_test.cc`: `AnOldCopyOfOneLogDoesNotEndALoss`,
`AcceptingALossKeepsWhatHasComeBack`.

**Rejected.** Undoing the retry: an opening would clear the same losses. Making every loss final would close the open case, but a disk
is promised to come back with its nodes, as after a late mount. New fields in the disk's record would not cover a loss that 0.3.0
recorded, so its words are read instead.
