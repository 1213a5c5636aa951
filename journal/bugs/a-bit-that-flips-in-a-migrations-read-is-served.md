# A bit that flipped in a read that a migration passed on was served

**Found by.** A reading of the code, by a model.

**How it showed.** In the simulator, a flip in the owner's answer after its parsing reached the guest. For one before the parsing, see `a-damaged-message-gives-a-guest-eio.md`.

**Cause.** The report said that the answer has no checksum. It has the one of every protobuf message, but that ends at the parser, and the answer can then wait for
up to a second while the destination looks up the owner.

**Fix.** The owner adds a checksum of the data, and the destination checks its last copy against it. If they differ, it asks again.
The field is optional: with an older host at either end, only the message's checksum applies.

**Cost.** One more CRC at each end, for reads before the destination's first write; not measured.

**Test.** `Migrating.ABitThatFlipsInAReadThatIsPassedOnIsNotServed`.
