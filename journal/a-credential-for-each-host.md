# A credential for each host

## The problem

A model that tried Millpond as a provider's operator deleted 10,000 disks in 4.6 s from a machine that only ran VMs. Every machine had the cluster's key.
Hosts also do much of the managers' work: they claim disks, write layers' records, take snapshots and merge layers, through a commit that took any keys.
So refusing them the operators' commands would have changed nothing.

## Choices

Of the alternatives here only those with figures were built.

**Who a peer is.** A host's secret is derived from the cluster's key and its name, so a node or manager needs no list, `invite` needs no running cluster, and a host's
connections to nodes begin with the same pre-shared-key handshake as before. Two hosts share no secret, and a manager that dials an address does not know whose secret to
offer. Tickets from a manager would have made hosts need one to reach each other. So a host's own port falls back, in the same TLS handshake, to
certificates from an authority that is also derived from the key. The price is that a new cluster's key needs new credentials.

A client must check its server too. Otherwise a host that took a node's address would be sent the keystore. So a method also says whether a host may answer it.

**Grants cost no round trip.** A call to fetch one would have added a call and a read to each takeover. Instead a manager sends the grant ahead of any answer that tells a host that it owns a disk.
That must include a commit that *failed*, which may have failed on an earlier copy of itself, and a plain read, which is how a host learns of a group snapshot's new layer.
The host shows a grant once on each connection. An append then costs one lookup in a hash table at each end.

**Grants do not do for erases.** They never expire, and a pool has no fences. The host that once imported an image could have erased it for ever after. A host erases only to tidy up,
so the pool asks the metadata. For the same reason a log takes no release from a host whose term is below any record that it holds: its fences do not outlast a restart.

**Being given a disk.** A field that the manager sets first would have made a takeover three commits in place of two. So a failover's order carries a signed permit for the disk's present term.
Only `disk attach` for a plain name, which makes no attachment, stores `given_to`. libvirt migrates with no command at all, hence `host allow`.

**A manager chooses each new layer's id.** Segments and keys are named by it. A host that chose the id of another's disk would have been given that disk's key, and one that chose
an absorbed layer's would have had that layer's live segments deleted as garbage.

**A commit that expects other revisions** cannot be checked, and must not be passed on as it is, since its expectation may come true meanwhile. It cannot be answered at once either: a failed comparison
also has the nodes note the revision. So the manager adds its own comparisons, and the commit contradicts itself.

**Filtered listings can give wrong answers.** `accept-loss` had the host scan every layer, disk and snapshot for clones that must go first. With others' disks left out
it would have found none, and gone on. A manager now does that scan.

## What tests found

| Found by | What |
|---|---|
| `Recovery.AFailoverNeedsNoReadForEachDisk` | Reading the old records for each check took 68 to 70 reads for 60 disks. A commit names the revisions that it replaces, so a manager now keeps 16 MiB of recent records, and the test passes. A claim through another manager than the one that ordered it still costs one read |
| 2 seeds of 40 | A grant for a flatten's copy was dropped if the manager had yet to connect to the host |
| 24 seeds of 43 | An audit entry's permit was for the host that got the order, which passes the entry on to the disk's owner. The entry now carries its own signature |

## What it costs

`bench/whole-site --size 0.25 rack-killed` (750 disks taken over), with and without `--cluster-key`, on ten cores of a machine that was busy with builds. Each row is one run.

| Hosts have | Build | Last disk taken, s | Mean `chain`, `claim`, `epoch`, ms | Managers' CPU, s |
|---|---|---|---|---|
| The key | -O2 | 2.14 | 27, 180, 128 | 2.96 |
| Credentials, at d1474041 | -O2 | 2.49 | 200, 255, 266 | 3.81 |
| The key | -O1 | 2.23 | 31, 155, 152 | 3.01 |
| The key | -O1 | 2.24 | 42, 121, 186 | 2.93 |
| Credentials | -O1 | 3.23 | 66, 427, 336 | 4.26 |
| Credentials | -O1 | 2.33 | 21, 187, 150 | 3.62 |

At first a manager read the host's allowance and then each step of a chain, one after another, before it gave an image's key. It now walks its recent records first, which took `chain` from 200 ms to 21 and 66.

The aim was to cost nothing, and that is missed: managers use a quarter more CPU or worse, and a claim takes longer. In the 3.23 s run etcd, nodes and hosts also used a quarter more, so it was
probably disturbed. The rest has not been profiled. The suspects are the read for two claims in three, and the handshakes with certificates when a manager first dials each host.
The storm's request path was not timed.

## What is left

- A permit for a new layer can be used again by the disk's owner, once that layer has been merged away. That lets it ruin the snapshots of a disk that it owns. The permit could name the parent,
  but then two snapshots at once would refuse each other.
- A disk keeps its key when it changes hosts, and pools ask for no grant before a read.
- A node does not know whose session a renewal names.
