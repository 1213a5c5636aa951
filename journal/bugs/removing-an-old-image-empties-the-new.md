# Removing an old image took the new one's blocks from hosts' files

**Found by** an independent test of clients and caches, by a model.

**How it showed.** After the manual's release of a patched image, `snapshot rm` of the old one left none of the shared blocks in the file. `image ls` and `image warm` said warm.

**Cause.** A shared block is stored once, under the image that brought it. Erasing that image's chunks did not count as a loss, so the new image's pass stayed finished.

**Fix.** It counts, and every image's pass begins again.

**Test.** `test_blocks_that_a_newer_image_shares_outlast_the_older`.

**Tried.** By reading, shared blocks can also go when a full file gives up an unused image's chunk. I had each new `image warm` begin its pass again. That pulled the pass
from under a step in flight, and two seeds of the simulator crashed, so I took it out. That case has not been shown.

**Set aside.** Counting every eviction as a loss: in a full file two images could then take a place from each other for ever.
