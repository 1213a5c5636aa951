# Every host has a credential, and the gate knows all that a host does

## The rules had fallen behind the host

The gate lists what a host may read and commit. It was written against 0.8.0, and the host then went through four releases without it.
No text conflicted. Reading every commit, read and call of the host gave these, each of which refused a sound host:

| A host could not | Because of |
|---|---|
| Register | The read of `lineage` |
| Take a snapshot | `Snapshot.id` and `number`, `Disk.snapshots_taken` |
| Take a dead host's disk | `DiskRef.strikes` and `taken_at` |
| Destage into a map of over 65,536 extents whose page was not cached | `Layer.uncounted_blocks` |
| Finish a removed snapshot's layer, or trim past it | `Layer.whole_size`, and a listing of `layer/` |
| Go on to the second key | `Disk.tenant`, `plain_term`, `rekeyed_blocks` |
| Vouch for a save | `inherited_stamps`, and a rule that let serials only rise |
| Poll the nodes for room, or vouch for a node that no manager hears | `kFigures` was closed to hosts. The review had missed this one |
| Leave a manager of another cluster | Its commit was judged against that cluster's records, and refused for good. Missed too |
| Be a migration's destination | It asks for the keys before it owns the disk, and only owners got them. No reading found this |

The last showed only under real libvirt with a narrow `host allow`: nearly every test allows `*`, which gives all keys.
The fourth is the dangerous kind: no small test reaches it, and the disk stalls once the logs are full.
So `access/fields.cc` names every field of the four records with who may set it, and a test fails on a field that it lacks.
A field that is overlooked is still refused. Letting it pass by default would turn each new field of a manager's into a hole.

**Needed cuts.** The destager asks whether any clone lies on a removed snapshot, which takes every layer's record.
I first meant to let a host list `layer/` and hide what is not its own, as for disks. But a hidden child reads as "not needed", and a trim would then go into a clone's image.
A manager now answers the question instead, so a mistake in the rules gives an error and no wrong answer.

## Who keeps the cluster's key

`invite` does not know what the machine will run, so only `--host-only` gave a credential, and by default every hypervisor had the key.

| Option | Verdict |
|---|---|
| Make `invite` leave the key out, and add a flag for nodes | Breaks the usual line for adding a machine |
| Every invitation has a credential too, and `join` keeps the key only beside a node or a manager | Chosen. `--host-only` remains for never sending the key |

A host beside a node uses a credential too, so there is one kind of host. That alone guards nothing, since its user can read the key.
It would have made `virsh start` need `host allow` on every default install:

| Option | Verdict |
|---|---|
| Allow everything to a host that has a node's address | A host states its own address |
| Or a node's name | Misses managers' machines and `dev up`, and trusts a coincidence in a handwritten file |
| Have the host store the pattern `*` as it starts | It outlasts the machine's giving up the key |
| The hook signs a permit for any disk, if it has the key and the host is on its machine | Chosen. Only a holder of the key can sign, and nothing is stored |

I had overlooked that backups and following go only to hosts that have the key. With none left, managers must stand in for both.

`disk map` needs an attachment, which is a command. A host may now give that one command, without force, for itself and for disks that it was given.
