# Tests that stall the pools

Many tests stop destage by delaying every write to the pools. The nodes' copy of the metadata lives there too, and an opening or a takeover waits for it. Sparing the copy in all of
them would hide any other request that came to wait for it.

So the stall stays whole, and a test that needs the copy says so, with `spare_metadata_copies`. Of the 44 tests that stall, 22 pass as they were. The other 22 open or take over a disk, accept a loss or
replace an epoch meanwhile.

One of those seemed to show a lost write: a write was acknowledged, and its epoch then ended before it. The new epoch's commit had gone unanswered, so the old one rightly went on.
The takeover found that write in the tail.

**Open.** With 5 s for each write of a pool's index, the copy stood still for over 20 s after 33 clones, in 1 of 40 seeds of `Snapshots.OfAGroupLeaveAParentUnlockedWhileItsCloneWaitsForIt`. My guess is that
it needed another extent, and that the manager's 2 s of patience began that again each time.
