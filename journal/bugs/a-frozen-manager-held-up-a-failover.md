# A manager that froze as a failover began held it up

**Found by** a model, when two more reads at a manager's start made `IsNotHeldUpByAManagerThatFreezesAsItBegins` fail. It passed only with its own draws: 8 of 50 others missed its 1.2 s.

**Causes.** The other managers found the frozen one's share only at their next look at the lost host, and those looks grow further apart. And a host that relied on the frozen manager counted its second of silence
from the start of each call, though its heartbeats had gone unanswered since before.

**Fix.** A manager looks again as soon as another drops out. Silence counts from the last answered heartbeat, or from the end of the rest that it allowed.
With the first alone, beside another change that moved the draws, 17 of 50 missed. With both, none.

**Test.** The same test, with the same limit, now runs with 50 sets of draws.
