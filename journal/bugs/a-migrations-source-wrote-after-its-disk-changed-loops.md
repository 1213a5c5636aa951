# A migration's source wrote after its disk changed loops

**Found by.** The simulator's seeds 96 and 337, at 93d0b1a. No real host used several loops yet.

**How it showed.** A client whose writes had long been refused with "the disk has migrated" had one acknowledged.

**Cause.** The source's connection stays open, tied to the tenure that gave way. The disk came back to that host, and later changed
loops. The move gathered connections by the disk's id, and tied them all to the present tenure.

**Fix.** A disk moves only if every connection to it is of its present tenure: 0968878c.

**Test.** `SeveralLoops.AMigrationsSourceStaysRefusedWhenItsDiskComesBackAndMoves`.
