# One host whose port is closed stops the failover of others' disks

**Found by** an independent test of cuts between two parts only, by a model.

**How it showed.** A firewall dropped connections to an idle host. It was listed as up, stayed the least loaded, and so was chosen for a dead
host's disks again and again.

**Cause.** A failed order was only logged.

**Fix.** A manager counts each host's failures in a row to take a disk, and chooses among those with the fewest. A success or a quiet
minute clears the count, and `status` warns meanwhile. A mere flag would not do: after an outage has failed every host once, all would be
equal, and the closed one would be first again.

**The first attempt** still waited 2 s for its connection, so this failover took about 4 s. A failover now first asks an unconnected host an empty question, and gives it 0.75 s to answer.
Operators' orders keep the longer wait, since a failed one leaves its command in doubt. I decided against connecting to every host ahead of time: the port may close at any moment.

**Test.** `Witnesses.DisksGoRoundAHostWhosePortIsClosed`, and `ADiskMovesWithin3SecondsThoughTheChosenHostsPortIsClosed`, which was an expected failure.
