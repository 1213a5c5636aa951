# Deciding that a host or a node is gone

## The problem

A dead host's disks must serve elsewhere within 3 s. But a timeout measures the observer as much as the
observed: a manager that was paused, cut off or just started has heard from nobody. A wrong verdict loses no
data, since nodes fence, but it bars a healthy host and stops its 30 desktops.

## What decides

etcd's leases were never a candidate: the shortest is 2 s, and all of them restart when the leader changes.
A host's own heartbeat to the managers is the wrong signal too. A host that has lost the managers still
serves, and one that reaches only the managers does not.

So the log nodes testify. Each reports, four times a second, how long ago each host renewed its leases.
A node is a *witness* only for the time that its reports have reached this manager with no gap above 750 ms.
That one rule covers a paused manager, a new one, one that is cut off, and paused nodes whose ages are all
large when they wake. None of them needs a detector of its own.

| Verdict | Needs |
|---|---|
| A host is silent | `copies` witnesses, and 1.5 s with no renewal on the clock of a witness that had known it |
| A host is faint | heard by fewer than `copies` nodes for 5 s |
| A host never came back | no node has heard it since starting, no heartbeat, and 30 s of witnesses |
| A node is down | 1.5 s without a report, while `copies` others are witnesses |

With fewer than `copies` witnesses a manager takes no node down in anybody's view. Nothing could be done
with so few anyway. `status` still shows what the manager hears.

Each process relies on one manager, and drops it, with its calls in flight, when a heartbeat goes unanswered
for 500 ms. We did not hedge commits across managers: the sender must know that a copy went unanswered.

Heartbeats vouch only for their own connection. A cut in the promise check missed one by accident, and so blocked only
new connections. That host went on choosing the manager, no destage commit ever reached it, and its writes stopped
with nothing logged. A call that fails on the second connection now sends such calls elsewhere for 30 s.

## Which manager an operator asks

Commands went to the first manager to answer. The promise check then cut one of two managers off from the hosts.
Four storms in eight were refused, three exports in four, and `host remove` forgot a host that was running.
The check's own judge had hidden this, by excusing a refusal during any cut.

| Option | |
|---|---|
| Managers pass heartbeats on to each other | Not built. `status` would be right, but orders from the cut manager would still not arrive, and second-hand reports would weaken the rule for witnesses |
| A manager forwards to a peer that hears more | Not built. It fails when the peers are cut off from each other too, and a command is tied to one manager's clock |
| **The client chooses** | Each hello counts what that manager misses. The client takes the first that misses nothing, or else the best within 0.3 s |

A manager takes 1.5 s to notice a cut, so the choice can be stale. A command that fails for it is repeated anyway.
A status carries the count too, and the client asks once more if another manager now misses less.
The cost is 0.3 s on each command while something is down and a manager is silent as well.

## Measured

In the simulator, with stand-in hosts, 30 disks have new owners between 1.2 and 1.9 s after the failure;
within 2 s when a node and a manager freeze at the same moment; and within 2.6 s when a manager freezes just
as the verdict falls. Pauses of 1, 2 and 20 s of all managers, all nodes or both order no move.
`docs/metadata.md` has the figures for real processes.

## Mistakes

- **A new host looked faint.** Nodes report at different moments, so for a quarter of a second a host that
  has just started is heard by one node. The rule asked for 5 s of witnesses, not 5 s of that host. A
  real-process test of repair showed its disk being taken 0.4 s after it started.
- **Standing in defeated the rationing.** A disk is held back after two hosts in a row die within 10 s of
  taking it. Disks are split among managers by id, so that one manager sees all of a disk's moves. But after
  5 s any manager may stand in, and one did, and killed a third host. Managers now tell each other what they
  hold back.
- **Backing off by elapsed time.** After 20 s without etcd, the first order failed on a stale "etcd is down",
  and the next was 5 s away. The pause now grows with the number of tries, and any read ends an outage.
- **An empty list for "I do not know".** After a power cut, a storm was told that no host was up, though all
  were. I guessed that hosts reconnect more slowly than a new manager settles, and left it at that. The logs
  showed them back in 0.2 s. It was etcd that took 4.5 s, and a manager that had never read it answered with an
  empty roster, beside a problem that only `status` prints. Now it refuses, unless the caller says that it shows
  problems. The guess was a second fault all the same: by arithmetic, TCP's retransmissions and our own timeouts
  can keep a host away for 1.7 s, and a test with that gap fails at 1.5. So a new manager listens for 3 s.
- **A pause in the middle of an answer.** `status` waited for fresh heartbeats, and judged them after a further wait.
  A pause in between made them all look old. Bad news now stands only if the manager is settled once the answer is complete.

## Not solved

The count of deaths is in a manager's memory, so restarting it gives a poisonous disk two more hosts. And a
host that restarts takes its own disks back, whatever they did to it.
