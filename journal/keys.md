# Where the keys live

## The problem

Hosts encrypt every block, so a lost key is the loss of every disk. A key that is only out of reach is an outage that the
cluster did not have before. Yet a stolen drive must give no key, a tenant's key must be erasable, and an upgraded cluster has
to get its keys with no step. Managers cannot write to `/etc`, and keep nothing.

The options below were weighed, not built, so they have no figures.

## The master key

| Option | |
|---|---|
| Derive it from `cluster.key` | No new file. But every node has that file, and by default on the same drive as its pool |
| Half in `cluster.key`, half in etcd | A stolen node gives nothing. But a backup older than the key locks the cluster, etcd's history keeps the half for ever, and a copy of the metadata on the nodes would bring the halves together again |
| Derive it from the managers' key to etcd | Only managers have it, and invitations carry it already. But a new certificate would lock the data |
| A file of its own on managers' machines | Chosen for new clusters. It cannot appear by itself in an old one |

An upgraded cluster uses the third, since its operator was told long ago to keep a copy of `/etc/millpond`: that copy gives the
key even if nobody reads the new warning. With an etcd of the operator's own, certificates are likely to be renewed, so there it uses the first.

The configuration names `master.key` in a new cluster. Without that line, a manager that had lost the file would fall back on the derived key, and could
found the keystore with it.

The recovery key is the master key. A second secret would be one more thing to lose, and protect nothing.

## The first tenant's key

The plan was a random key, kept only on the nodes. That has two states with no good way out. If every copy is gone, the
metadata names a key that nothing can give, and making another is wrong if the drives were only unmounted. And a manager
that restarts can open nothing until a node answers, not even a snapshot that is whole in a host's cache file.

So the key of `default` is derived from the master key, and also stored, wrapped, like any tenant's. Key wrap has no nonce, so a manager
can make the first keystore again byte for byte. It opens that like a node's copy: there is one path, and a test runs it with a second, random tenant.

The price is that erasing `default` needs a new master key. Erasing any tenant needs that too: an absent drive, or a flash cell that was
overwritten, still has the wrapped key.

## Where on a node

| Option | |
|---|---|
| A segment | Any size. But mending and settling leave old copies in free space, and repair, the cleaner and the figures would each need an exception |
| Beside the note of the metadata | That block is rewritten every second on every node, so one power cut could tear all copies |
| After the superblock | Chosen: twice on each drive, written once, and scrubbed already. It has room for about 70 tenants, so more will need a second place, for the same message |

## The order at creation

My first order was the nodes, and then etcd. Two managers with different master keys could then each reach some nodes, and
the loser's copies would have to be replaced. Committing the digest first decides the race before any node has a copy, so a node never
replaces one. A second commit says that the nodes have it.

Before the first commit a manager asks the nodes, since restored metadata may be older than the keystore. Otherwise a wrong master key
would be taken for the cluster's, and give other keys under the same names. At first a node counted as absent once one call to it had failed. A simulated
power cut then had two blank nodes answer before the only holder was listening, so every node now has 3 s.

## Found on the way

The cluster's level was the least of what its managers had said since this manager started, and zero for one that had said nothing. After a
power cut with one manager missing, hosts would have gone back to writing plain blocks. This was found by a model, on reading the code. The level now stays once there is a keystore,
and a cluster that was set up with `master.key` has it from the start.

A host relies on one manager at a time, so one manager with a wrong file would have kept a third of the hosts from opening disks. Such a manager now passes the request on.

`tests/rules/breaks/keys.toml` lists the rules. Its breaks were applied together, and the test of each failed.
