# A review of keys and nonces

By a model that wrote none of it, at 311d54ad. It read the packing, the keystore, the key service, the host's write path, destage, moves between loops,
the cache file and the cleaner's conversion, and then tried what it suspected on real processes. One fault was mended, and no way was found to lose data.

## The nonce

The design asked that no nonce repeat under AES-GCM. The code uses AES-256-GCM-SIV, with the block's number as the nonce, so each rewrite of a block repeats one.

- The rule was there since one repeat under GCM gives away two texts' difference and the key of the MAC. Under GCM-SIV the key stream starts from the MAC, which depends on the whole text.
  No counter, term or random number is used, so a restore, a takeover or a resumed machine has nothing to repeat. In that respect it is safer than the rule.
- Each nonce has its own derived keys, and each disk its own key. What counts is thus the number of different texts written to one block of one disk.
  By the birthday bound, 2^32 of them with 256 cipher blocks each (a day at 50,000 writes a second to one block) give an advantage of about 2^-48.
- It does give up one thing. Whoever sees a drive learns that a place was given the same bytes again. Someone who can also write to that place in the guest can confirm a guess at a whole piece, of 512 bytes or more.
  XTS, the usual cipher of disks, shows the same for each 16 bytes. The sizes of compressed pieces tell more than either.

So it is as safe against what the rule feared, and slightly less secret than fresh nonces. The manual now says what shows.

## The other rules

| Rule | Verdict |
|---|---|
| The MAC binds place and sectors | Kept. It covers the key's name, the size, the sectors and the compression too. The seal is only a CRC, and readers accept plain blocks, so none of this stops someone who writes to drives. The manual now says so |
| The host proves what it packed | Kept: `pack` is the only maker of pieces, and unpacks them after it has taken their checksum |
| A missing key is never damage | Kept. Only `kDamaged` and `kStale` count as a loss. A block under a partial write that cannot be unpacked is left in place, under a patch |
| A key is durable before its use | Kept. But the key of `default` is derived from the master key, so erasing the keystore would not erase it. Later tenants need random keys |
| Attached disks need no manager | Kept. A chain's keys are fetched before its view is used, also before a move between loops. A block of the cache file whose key is lacking is read from the nodes |

## Trials on real processes

| Trial | Result |
|---|---|
| Four nodes, all processes killed, `master.key` removed, bytes spoiled in one pool | `check`, which scrubs, mended them, and a second found nothing. A lost node was rebuilt in 3.4 s |
| The same: export, import, attach, snapshot, detach, `qemu-io`, `qemu-img info` | Each failed within 0.1 s, naming the key, the file and `key restore`. `nbdinfo` failed at once, but printed only "No such file or directory". Resize, reset, clone, remove and `image warm` worked |
| Then `key restore` | The snapshot read whole, on a host that had warmed it without the key, and a write that had been only in the logs was there |
| A clone of a clone of a clone of an import, two ancestors removed, opened on a cold host; the manager and etcd killed | All 48 MiB read right, a write succeeded, and no file had the text |
| A new cluster without `master_key_file`, one manager never started | **Plain text in two pools.** [Mended](bugs/a-new-cluster-stored-plain-blocks.md) |
| An upgrade from 0.6.0 that ends while the master key is unreadable, with a disk open | That disk went on writing plain. Health was `unavailable`, naming the key. With the key back, the text left every file unaided |

## Left as it is

- **That last case.** The other choice is to stall a running guest for want of a manager, which a promise forbids.
- **An upgraded cluster on the operator's own etcd** derives its master key from `cluster.key`, which every machine has. A stolen drive shows nothing, but a stolen node does.
  The manual had claimed otherwise. The cure is a command that changes the master key, and a conversion under new keys.
- **A derived master key is lost with the file that it comes from.** Managers cannot write to `/etc`, so they cannot pin it. `status` warns until the key has been shown.
- **With no key, a disk cannot be destaged**, and destage is the logs' only repair. `status` names those disks.
- **Keys and guests' blocks can reach swap.** No memory is locked.

## Wrong guesses

That padding in log batches, segments' tables, map pages or chunks would carry old memory to a drive: each is zeroed. That a host could open a disk before it knew the level:
it has a view once it has registered. That an old machine could join and lower the level: it is refused.
