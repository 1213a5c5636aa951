# Hosts went on reading from a slow drive

**Found by** the drill `slow-pool-10`. On 3 seeds of 12 the p99 of reads was 0.7 to 0.9 ms, against 0.44 with the node dead.

**Cause.** A node was avoided once most of its answers were slow. This one was not, for up to 12 s. My reading is that its cache gave half of them.

**Fix.** For reads, a tenth is enough, if that is eight times the other copy's part.

**Cost.** A node whose cache is cold may be read last for a while, if its drive takes over half a millisecond or so.

**Tests.** `PeersStanding`, and the drill, which may no longer miss.
