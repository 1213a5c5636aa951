# No machine holds every disk's fate

## The problem

The nodes' copy of the metadata did not save a cluster that began with one machine. That machine also had the only `master.key`, so after its loss `recover` exited 0 and no disk opened.
Growing took four manual steps on every machine, and `--lone-etcd` let operators skip them. An operator's own etcd was a second mode, with its own record of changes, its own note on each node, and a check of revisions that gave up above 512 MiB.

## Options for growing

| Option | Why not, or why |
|---|---|
| `init` takes only three or five machines | The least code, but the lone clusters of 0.8.4 need a way to grow in any case |
| `join` chooses the address, as for other machines | The member's certificate names it, and is issued by `invite` |
| `invite` adds the tables to its own file | A member that is listed and never comes is waited for: one wrong address would stop a manager at its next start. The second machine would still not hear of the third |
| `status` tells the operator to update each file and restart | The set-up would be safe only after steps that are easy to leave out |
| **`invite NAME=ADDRESS` changes no configuration, and managers follow etcd's list** | Taken. A new member already adds itself as a learner. A manager that finds an unlisted voter which answers notes it, and starts again |

The note is a file of addresses in `certs/`, and not an edit of `millpond.toml`, which root's commands read and the manager's unit may not write.
A restart costs less code than changing the endpoints under the gateway, the comparison of copies and the list of peers, and happens twice in a cluster's life.

## Two members

They need each other, so the second machine adds no availability. It is given everything all the same, because one node stores nothing: data exists from the moment that there are two, and so must two master keys.
The survivor can invite the lost machine only with the authority's key, so members now get `ca.key`. They already had `cluster.key`, the master key and access to etcd.

## An operator's own etcd

0.8.4 keeps no copy on the nodes, so the way out is a backup with the hosts stopped, and `recover --from`. A rolling way would have kept the whole mode for one more release.
The tests of a shared store whose revision another client makes up went with the mode.

## A reinstalled manager

A manager founds a cluster in an empty etcd unless it has `client.founded`, or has heard a node first. A reinstalled one had neither, and did found one. The invitation now carries the file.
The package's unit also kept the manager from writing that file at all, which no test ran under: found by reading.

Not done: a manager from a copy of `/etc/millpond` that predates the first start can still found a cluster, if it starts before every node. The nodes refuse it, and nothing is lost.
Waiting for heartbeats first would slow every new cluster, and still miss nodes that are down.
