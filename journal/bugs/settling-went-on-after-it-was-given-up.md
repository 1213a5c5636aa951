# Settling went on for a minute after it had been given up

**Found by** the drill `overload-3`, which gave 0.951 to 0.961 on eight seeds against 0.95, and then 0.946 when other changes moved its draws. A model traced it.

**Wrong guesses.** Idle pools, but they wrote all the time. A retreat, but the policy was waiting. The overhead of small segments, which explained only half.

**Cause.** The pools took 75,000 blocks of new segments in ten seconds until about 80 s, and 80,000 after. So they were working off something older. During its trial, settling had queued up to 32 MiB of copies.
The policy gave up within a second, but those copies stayed queued as upkeep, which gets a tenth of a busy drive.

**Fix.** While guests are busy, no copy is queued behind one that has waited 300 ms. A pool that keeps up takes less. Seeds 1 to 5 now give 0.988 to 0.990. No real storm was timed.

**Test.** The drill, unchanged.
