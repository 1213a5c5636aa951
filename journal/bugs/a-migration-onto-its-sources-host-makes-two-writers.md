# A migration's destination beside its source made two writers

**Found by.** One of the simulator's first 600 seeds with attachments, by a model.

**How it showed.** A disk was migrating from host 1 to host 0, when a second `disk migrate` named host 1. A client there became next, wrote, and
so ended the source's attachment. The source's connection stayed open, and its writes were still acknowledged.

**Cause.** The manager asked whether the disk was in use elsewhere before it had called the first migration off, and so counted that destination.
The deeper cause is that a migration cuts its source off only by moving the disk. Where the disk stays, nothing closes a connection. Reading
the code gave a second way there: a tool opens the disk on the destination's host after `disk migrate`, and before the destination does.

**Fix.** A destination's opening is refused while any attachment is active on its own host. Newcomers were refused beside a destination already, so the
two can no longer meet. The manager also calls the old migration off first, and begins none by name to a host where the disk is in use.

**Rejected.** Closing every connection whose attachment has ended. Its writes that are under way would still have to be waited out before
the destination's first, and a VM that is started twice would take the disk from itself.

**Test.** `OpeningRaces.ADestinationIsRefusedBesideAClientOfItsOwnHost` and `OpeningRacesByName.AMigrationBackToTheSourcesHostLetsNoSecondWriterIn`. Both fail without the fix.
