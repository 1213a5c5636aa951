# An image was written again for a third copy that could not fit

**Found by.** An independent test of the core on many racks, by a model.

**How it showed.** With a third rack too small for it, two thirds of an image were written again. It stayed at two copies, and the partial third took room.

**Cause.** The room for third copies was summed over all pools, whatever their failure domains.

**Fix.** An image is begun only if three domains could each hold it. Ordinary data counts as room there, since it may be the image's own.

**Cost.** That is an upper bound: where other data fills the small domain, an image can still get a part of a third copy. Guests get that room back when they need it.

**Test.** `UnequalDomains.AnImageIsNotWrittenAgainForAThirdCopyThatCannotFit`. It counts the moves. A first version compared the pool's use, which also grows with none: by reading, since such an image is spread over the nodes instead.
