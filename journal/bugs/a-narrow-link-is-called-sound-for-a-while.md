# A narrow link was called sound for some seconds

**Found by** the simulator's drill `narrow-link-named`, which missed once when other fixes had shifted its timing: the node was named in 76% of the
polls, not all. Thirteen other draws met the bound.

**How it showed.** The node was called slow, and hosts left its log. It was then sound for 12 s, until they came back.

**Cause,** by reading. Only a host that has suspected a node times a long call to it, and a crowded host suspects nobody. Once the node is spared,
small calls pass it quickly.

**Tried.** Timing long calls to any node that the managers have named. That met the bound on the run that had missed. But where every link is full,
the calls themselves took it over the edge: `narrow-nodes-killed` missed on 8 seeds of 8, against 2 of 8. I took it out. The calls would have to wait
until the host is no longer crowded.

**Fix.** Just that: a host that is not crowded suspects any of its logs whose link the managers have named, and so goes on measuring it.

**Cost.** Each host of such a log sends it 256 KiB and back about once a second, until it has been measured as narrow, and then every 4 s.

**Test.** The drill. Of 30 seeds, one missed without the fix, at 90%, and meets the bound with it.
