# A light disk that had to wait once went on waiting

**Found by** a review of narrowed tests, by a model. `overload-packed` had lost its case of light disks whose data does not compress.

**How it showed.** That case, now `overload-packed-hogs`, gave light disks a p99 of 1,224 and 101 ms on its first two seeds, against 20. `overload-packed` gave 27 ms on one seed of twelve. No log refused anything.

**Cause.** The first rush cuts the share to nearly nothing for seconds, and the light rate did not carry light disks over that.

- A shortage opened with savings for under two writes, since a light disk could not yet be told from a heavy one.
- One wait made a disk heavy for 5 s. It then had only the share, so it waited again.
- The light rate was divided among the disks of every host that renewed a lease: up to 91, where 45 wrote to the log.
- It ended as soon as the share rose above it, when light disks had no savings left.

**Fix.** Each disk has a tab of what it has lately written, kept between shortages too. The light rate pays it off while the disk is not waiting, and a disk with a short tab does not wait.
The rate is always granted, and leaves out hosts that send the log nothing. The four were not measured apart.

**Cost.** A few operations of arithmetic for each write. In a shortage, a rested disk may write up to three times its usual savings at once, but no more than 8 s of the light rate.

**Tests.** `LightRate.CarriesAQuietDisksClumpOfWritesAsAShortageBegins` and the drill, which both failed before. `LightRate.NorDoesOneThatWasHeavyJustBeforeTheShortage` holds the other side.
