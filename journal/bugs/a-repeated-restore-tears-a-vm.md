# A restore that was run again tore a VM

An independent test of second sites, by a model, found it. A restore with `--take-over` was killed when one disk was whole. The next exited 0, and gave the other disk a later run.

**Cause.** A disk that had been taken over had no say in its VM's instant.

**Fix.** It keeps its say, with the points that its newest goes on from. A disk that its first site goes on writing has no newest point, so it holds no standby back.

**Test.** `History.KeepsAVmsInstantOnceOneOfItsDisksHasBeenTakenOver`.
