# Losing a rack

## Tests

No test lost a whole failure domain: `rack-killed` kills one node and three hosts. Now one seed in six of the simulator has racks, and `tests/promises` has the rounds `rack_outage` and `rack_lost`.
The simulator's check of durability now counts failure domains, where it counted nodes.

No run lost a write or gave a wrong byte for a rack's fault: 400 seeds that all had racks, 2,500 ordinary ones, and two real runs of three minutes. A model found these:

| Finding | Then |
|---|---|
| 9 of 200 simulated drills missed 3 s, and 1 of 19 real ones took 4.0 s, when the rack had etcd's leader | [Mended](bugs/a-failover-waits-for-etcds-election.md). The simulated store now fails a lost call 200 ms after the election, as managers do, so it assumes that mend and does not test it |
| A rebuild began as a node came back from maintenance | [Mended](bugs/a-rebuild-starts-as-a-node-returns.md) |
| `check`, and the calls with which `node remove` and `node away` prove that partners live, failed once after a node had lost power | The manager's connection was to the old boot. They now try again |
| `status` called a node up 1 s after its loss of power, 3 s after a cut had healed | Most likely the harness: its loss of power is a kill, and the kernel still resends what the cut held up. The rounds of racks now let closed sockets drain. The judge is unchanged |

## A rebuild that fills the pool

With three racks at half full, rebuilding one left guests 5 MiB of a test's pool, and then ENOSPC.

| Option | |
|---|---|
| A longer delay for a whole domain | It puts the same end off |
| Rebuild only if all of it fits | A site just over the line would keep a third of its data on one copy for nothing |
| **Rebuild as far as guests keep a fifth** | Chosen. `node remove` lifts the limit, since then the operator has said that nothing comes back |

It applies when two or more machines of one domain are down, not only when all are: nine of ten is the same problem. One machine is rebuilt as before, since the manual has operators keep room for that.

With only repair held back, guests still got 6 MiB. The cleaner had done the rebuild: it may spend guests' room to empty a lost node's groups, and it rewrote 84 MB. It now treats such
machines as away. Then they got 17.6 MiB, since some nodes were over the line before the loss while the others were filled up to it. So the whole pool must keep a fifth too.
Taken as a sum over the nodes, that passed the test on its one seed, but left 14.8 to 24.1 MiB over 16 seeds: room in one rack is of no use without room in the other. Counted as
what can be placed with both copies, it leaves 23.4 to 24.6 MiB, where a fifth is 24.8.

## Maintenance

`node away` already held back a machine's rebuild until a time. A record for each domain was considered, and would have been a second state with the same meaning. `--domain` instead marks each node,
and the mark still ends with the time or a restart, so forgetting it is safe.

New is the refusal. It asks the partners, since heartbeats can be 1.5 s old. Each commit also rewrites the cluster's record, so of two commands at once one sees the other.
A rack's drives can be more than one commit holds. So each has its own call, which names them all, and the first is the one refused.

## Timed drills

`tests.promises --racks --timed --seed 2 --seconds 200`: six nodes in three racks, 19 drills, on a shared machine.

| | 0.7.0 | With the mend of lost commits |
|---|---|---|
| A lost host's disk serves elsewhere | 1.5 to 2.0 s, and once 4.0 | 1.5 to 1.9 s |
| Longest wait of another rack's guest | 43 ms | 20 ms |
