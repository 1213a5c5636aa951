# Both copies of a write are lost

**Found by.** A model's reading of the project's own notes, then shown on real processes.

Two copies cannot survive these. What matters is that each is reported where any evidence remains. The tests are in
`tests/unit/host/both_copies_test.cc`.

**Nodes are killed and two logs replaced, with data unsettled.** Reads give EIO, `status` says that data has no copy left, and
`check` names the disk: `LogsThatAreReplacedAfterAKillAreReported`. Only writing every byte twice would prevent it.

**A block rots unread, and its partner is lost.** Reads give EIO, and `status` and `check` name the disk:
`UnreadRotAndALostPartnerAreReported`. On real processes, with the rotten node left running, the block was still read back rightly,
presumably from that node's cache, while `status` already named the loss.

**Both logs are put back to old copies, and the host is lost. This one is open.** If a later write, a snapshot or an epoch's end
shows that the write existed, the disk stays down: `Takeover.AHoleBelowTheMarkKeepsTheDiskDownUntilItIsAccepted`. Otherwise the disk
opens with older bytes and health is `ok`: `LogsThatArePutBackToBeforeALastWriteAreReported` is expected to fail. The cluster is
then just as it would be had the write never been sent. A log's id does not help, since an old copy has the same one. Telling a
third log of each write would be a third copy of the evidence, on the path of every write; telling it lazily would only shorten the
window. Neither was built.
