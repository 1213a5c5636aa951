# A manager that is cut from two nodes takes disks from running VMs

**Found by** an independent test of cuts between two parts only, by a model.

**How it showed.** One manager lost two of a host's three log nodes. After 5 s it moved that host's disks, and again each time that the
guests took them back. With one manager, a second client was let in.

**Cause.** A log counted as hearing a host only if its report had reached this manager. So a node that the manager did not hear counted as
a node that did not hear the host. A log that the host had left minutes before could also attest its silence alone.

**Fix.** A node that does not report may hear anyone. A host is faint only if the nodes that hear it and those that we do not hear together
span too few failure domains, or if the host itself reports too few logs. If unheard nodes could be serving it, and its heartbeat says
that they do, it is not silent.

**A second round.** A test of this fix, by another model, cut a manager from the host as well as from its three logs. A log that the host had left then
attested its silence, a second before the manager learnt that a peer heard more. I had seen that case, and judged that it came to the same in the end.
Now only a log that the host was still using can attest: `Witnesses.ThatAHostHasLeftDoNotHurryTheVerdictOnIt`.

**Not chosen.** Counting only the unheard nodes that had once known the host. That needs a memory which a new manager lacks, and which
lapses after ten minutes. Believing the host's heartbeat always would delay the failover of a crowded host, which keeps a silent log for 10 s.

**A third round.** A host that reached one node and no manager, while a node of another domain was down, then kept its disks. With all nodes up it lost them only after 5 s. A manager cannot tell that from its own bad link, but the host can.
So it says in its renewals when it has too few logs and has heard no manager for 1.5 s, and the one log passes that on. Such a host can record no other logs, so nothing is gained by waiting. It takes this release on all three.

**Tests.** `Verdicts.AHostThatReachesOneNodeLosesItsDisksThoughAnotherNodeIsDown`, `Verdicts.ADiskServesWithin3SecondsThoughOneNodeStillHearsItsHost`, `Witnesses.ThatTheManagerHasLostDoNotCountAgainstAHost` and `Witnesses.ThatAHostHasLeftDoNotSpeakForThoseThatTheManagerHasLost`.
