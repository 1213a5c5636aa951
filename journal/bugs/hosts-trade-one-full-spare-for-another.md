# Hosts traded one spare with a full link for another

**Found by** the drill `narrow-nodes-killed`, once other changes had shifted its draws: 64 disks changed their logs, against 56. The killed node accounts for 42.
Seeds 1 to 5 gave 50, 50, 42, 49 and 50 in 0.8.0, and now 64, 43, 42, 49 and 50, so the needless changes were not new.

**Cause.** After the kill three of the seven links were full, and managers called those nodes slow. A host disbelieves that while its own writes queue.
But little goes to a spare, so a host whose only full link is its spare's sees no queue. After 15 s three such hosts took another spare, which costs each of
their disks an epoch. Two of them took one that was called slow too.

**Fix.** Links fail singly, but fill together. A host does not believe that its spare's link ails while over an eighth of the other nodes' links are named too.
With the same draws up to that moment, seed 1 went from 64 to 42, and its other figures stayed.

**Considered.** Passing over named nodes in the choice of a new spare would still cost the epochs. Leaving at staggered times would keep hosts longer on a link that is really faulty.

**Cost.** If a whole rack's links are slow, hosts keep spares there. They still leave the logs that they write to.

**Test.** The drill, unchanged.

**Also seen, and not mended.** Hosts go on dialling the shards of a node that is down, and then warn of a firewall.
