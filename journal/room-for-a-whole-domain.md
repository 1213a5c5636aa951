# Room for a whole failure domain

**Problem.** Only one machine's room was kept back, and a lost rack was rebuilt only while guests kept a fifth of the pool. So three racks over about 49% full
left data on one copy for good ([the bug](bugs/data-stays-on-one-copy.md)). The promises allow a refused write, and not a single copy.

**Decision.** The limit is what the other domains could hold without the largest, and a rebuild takes whatever room it finds. The rule of the fifth is gone, with its
state in the picture, the cleaner and `status`.

| Six simulated nodes of 48 MiB, in three racks | Guests store | A rack is lost |
|---|---|---|
| One machine kept back | 82 MiB | 5 MiB stay on one copy, though the rebuild takes all the room |
| One domain kept back | 65 MiB | All is rebuilt |

For *n* equal racks the cost is 1/*n* of the pool. It is steep for tiny racks: with two machines in each of three, the loss of one machine halves the limit, once that leaves guests a fifth.

## A pool that is too full for it

An upgrade must refuse no guest, so a limit still falls only if a fifth is left. What holds until then?

| Option | |
|---|---|
| The present limit stays | Added nodes would give an upgraded site no room until the domain's limit had passed the old one: with three racks of ten, over a dozen nodes |
| The machine's limit, whenever the domain's is refused | Built first. Guests stored 82 MiB in the test above, where 65 was meant: the limit rose just as the pool filled |
| **The machine's limit, but it rises only once a domain no longer fits anyway** | Chosen |

## The limit that crept

The second option showed another fault. The fitting limit had fallen by 14 KiB, since a pool's size shrank with each extent that the copy of the metadata took. In a full pool any fall is refused,
so `status` warned that no room was kept back. I first suspected a node that looked absent for a moment; printing the two limits showed the cause.
The size now leaves out the extents that are set aside, and a fall of under 1/128, which the margins cover, is ignored.

**Tests.** `KeptRoomOfRacks`, `ThreeFullRacks`, and `SpaceTotals` for the size.
