# Tenants' keys, rotation and erasure

## The problem

The [keystore](keys.md) was written once, in a superblock's block, and etcd named it by its digest. That fits about 70 tenants, and no change at all.
Now keys come and go while managers race, nodes are away, wiped or put back to old copies, and etcd may be restored to any earlier day. A lost entry is a customer's data,
and one that comes back undoes an erasure.

## Options

These were weighed, not built, so they have no figures.

| Option | |
|---|---|
| Wrapped keys in etcd, under a root key in the superblock. An erasure replaces the root | No new place on the nodes. But every older backup of the metadata then opens no tenant at all |
| A tree of derived keys, punctured at each erasure | A new tenant writes nothing. But each erasure adds up to a tree's depth of keys, so it needs the larger place anyway |
| Numbered versions, with the latest digest in etcd | A restore names a version that has been written over, and nodes must keep two while a commit is open |
| One entry a tenant, merged by taking the greater | Chosen |

With merging there is no order to keep. An old drive, a blank one, a late message and a second manager are all the same case. An erasure is the greatest entry, and a rotation a
greater one than before. etcd decides only between two rotations. The price is 56 bytes for ever for each former tenant.

The key service draws the tenant's number too. The first plan passed it one. But one command can run on two managers, which would draw two keys for that number,
and the merge could then change a key after its use. A counter in etcd would repeat after a restore.

## Where on a drive

A segment would leave old copies in free space, and need room in a full pool. The index has a slot for every block of a small pool, and for every fourth of a large one,
and grows from the front. So the table takes its last pages. A pool whose index has ever been seven-eighths full refuses, and `status` names it.

## Rotation

A root key between the master and the tenants would make a rotation one entry. But the root would then still open a drive that has left, which is what one rotates against after an erasure. So every key is wrapped again.

It needs every node. With fewer it could miss a key that another manager has just put on two nodes, one of which is wiped, and the old master key would be destroyed over it.
A manager that makes a key reads etcd after the key is durable, and a rotation asks the nodes after its commit. So one always sees the other.

Vault's transit engine would keep the master key out of managers' memory, but they hold the tenants' keys anyway, and the recovery key could no longer be the master key. So it is a plain secret there.

## What it does not do

- The key of `default` comes from the first master key, and no rotation changes that. The cure would be a second key for new disks, and a conversion.
- An erasure writes over the keys that hosts and managers hold. It does not find copies in freed buffers or in swap.

## Trials

299 simulated seeds each made keys on three managers at once and rotated, three times over, with a power cut on one machine or all, and often a wiped node, in the first 12 ms of each step.
No key that had been given was lost or changed. Twelve of them run with the tests.

A model noticed, while writing it, that a manager's picture of an absent node's table would keep an erased key in memory for as long as the node was away. That picture now has no keys.

The test of two rotations at once passed with its rule broken, since the two never overlapped. It now slows etcd. That of a manager which sleeps through a rotation
held the manager up with write errors, which on some seeds failed the drives for good. It now pauses a node.

A wrong guess: the first runs seemed to lose every key at a power cut. The test's own connection to the manager had broken with the power.
