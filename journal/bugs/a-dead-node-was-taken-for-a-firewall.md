# Hosts warned of a firewall while a node was down

**Found by** a model, while it traced [another bug](hosts-trade-one-full-spare-for-another.md).

**Cause.** Each read that considered a copy on the node dialled its shard. After twelve failures in a row, about 10 s, the host warned that a firewall closed the node's ports.

**Fix.** A node that the view shows as down is not dialled. Connections that are open stay in use: a manager that has lost the nodes calls them all down, and that must not send a storm's reads through the pools' own ports.

**Test.** `ShardTest.ANodeThatIsDownIsNotTakenForOneBehindAFirewall`.
