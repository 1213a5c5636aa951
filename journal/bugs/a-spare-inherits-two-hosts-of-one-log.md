# A spare inherited two hosts of one log

**Found by** CI. The drill `narrow-nodes-killed` missed: light disks' writes had a p99 of 634 ms, against 500.

**Wrong guess.** That one of the commits since its last pass, at f363656, had made things worse. They had only changed its draws:

| Seeds 1 to 20 | The p99 on the 17 ordinary seeds | Seed 1 | Seed 16 | Seed 19 |
|---|---|---|---|---|
| f363656 | 297 to 403 ms | 404 | 358 | 430 |
| 6622173 | 288 to 400 ms | 634 | 904 | 457 |
| With the fix | 301 to 382 ms | 327 | 324 | 359 |

Seeds 1 and 19 carried only 94% of the writes at both commits, so seed 1 had been passing by luck. Seed 16 had [another cause](a-quiet-log-stops-lending.md).

**Cause.** [An earlier fix](drills-on-full-links-miss-by-chance.md) preferred a spare that stands in for none of a host's logs yet. But the last hosts of a deal have little choice. In
seeds 1 and 19, two hosts of the killed node had the same spare. It then had six hosts, which asked 105% of its link, and both sent it their disks' missing copies, at 0.3 s each.

**Fix.** After the deal, a host whose spare would inherit two hosts of one log swaps spares with another, if that lowers the number and spoils no group. Each node
stays the spare of as many hosts as before. Seeds 1 and 19 now carry 99% and more. Of 40 seeds, 38 meet every target.
One has that other cause, and in one 57 disks changed their logs, against 56, which I did not trace.

**Cost.** A few hosts change their spare once when the managers are upgraded, which costs their disks a destage.

**Test.** `LogDeal.TheHostsOfALogThatFailsGoToDifferentSpares` now allows no such spare in 100 deals. There were 64 without the fix.
