# One stuck cleaning order stopped its disk's destage, and its manager's whole cleaner

Two finds of an independent test of the core on real processes, by a model. A host is cut from two nodes of four. Its log then filled, and held a sound
host's guest until the cut healed. Or, with its own guest quiet, the sound host's guest got ENOSPC in a half-empty pool.

**Cause.** An order keeps destage out, and its read of a victim with both copies out of reach waited for the order's whole 60 s. It was given again 2 s later.
The manager's round waited for it too, and so deleted and cleaned nothing else.

**Fix.** `pool::Reach` pings the nodes that a read is waiting for. An order, a scan or a search ends after 3 s if none of a group answers, and later orders
pass over that group's segments and say so, so the rest of the disk is still cleaned. An order can wait for other things, such as a stuck destage, so
the manager also leaves one running once it is 2 s late (plus four times what orders have taken of late), and gives that host no more until it ends.

A host that reached no pool at all still filled the logs, and slowed the others from 512 to 90 KiB/s within a minute. Logs gave no share to a host
that hears no manager; a host now says the same of itself once all its writes to the pool have failed for 5 s.

That was not enough: the sound guest still waited 18 to 46 s in three runs of three, with logs that looked a quarter full. The rest was lent to the pools, and
settling, which gives it back, was put off for as long as any disk waited for credits. It now goes ahead once the log has taken nothing for 2 s
(`HostWithoutManager.LeavesThemLikewiseAfterMuchWasDestaged`). The longest wait was then 0.1 s, in three of three.

**Dropped.** A plain limit of 5 s on an order or a read: a busy pool gives upkeep a tenth of its time, and the cleaner would never finish one there.

**Cost.** The first order after a cut still holds destage for 3 s. The survivors of an order that ends late are not kept apart as cold. The answer to an order has
a new field; an older manager spares those segments for ten minutes, and logs that they have no good copy.

**Tests.** `CleaningRoom.AnOrderThatCannotReadItsVictimsHoldsUpNoOtherDisk` and `ADiskDestagesThoughItsHostCannotReadSomeVictims`, and
`HostWithoutManager.LeavesThemLikewiseIfItIsThePoolsThatItCannotReach`, for which the simulator learnt to close one port.

**A test that passed by chance.** `ADiskDestagesThough...` required that a victim had been passed over by its end. In 6 seeds of 60 only one had, and with slightly different staging none had in 3 of 40.
In those three the first order that stuck came late, and the layer then rested until the guest wrote, when the cleaner had no reason to work. It passed victims over once the pool was idle again.
A first guess, that the two nodes shared no segment, was wrong. The test now waits for that before the guest writes. Its limit for the writes is unchanged: they took at most 18 s of 40.
