# Two pools that came up blank in turn vouched for each other

**Found by.** A model's reading of the project's own notes, then shown on real processes.

**How it showed.** The second pool was formatted on the word of the first, which was still empty. Health became `ok`, the groups
moved, and the real pools were emptied when they came back.

**Cause.** A blank pool waited only for a partner to answer.

**Fix.** Before it formats, a node writes `blank` for its boot in each of its groups. That lasts until it has been filled. A blank
member lets no partner format, and is no source for a comparison or a move. If every other member is gone, the group waits for one
to return, or until the maps need nothing that is missing.

**Cost.** One commit for each group when a pool is replaced. Older managers read the word as a boot that is not verified.

**Test.** `tests/unit/host/lost_nodes_test.cc`: both tests of `BlankInTurn`.

**Tried or rejected.** Asking for a verified partner: after a power cut none is, and one lost pool would never be replaced. A flag
in the superblock: it is not per group, and cannot be cleared in the same step as the verification.
