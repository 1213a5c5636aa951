# Flattening a clone

An operator flattens so that an old image can go, or its tenant be erased. A desktop has seven nightly snapshots, so a flatten that left those on the image would free nothing. They are freed too.

I built only the last of these:

| Way | What is wrong with it |
|---|---|
| Copy into the writable layer, and cut it from its parent | The snapshots keep the image, and share nothing with the disk any more. The next incremental backup is a full one. Each snapshot meanwhile freezes half a copy |
| Copy into the disk's oldest layer | Views rely on a frozen layer never gaining an entry. A cached one would still send reads to the image, which by then drops those blocks as hidden |
| **Fill a new layer beside the chain, and make it the parent** | One more kind of layer that is in use |

Nothing above the oldest layer is touched, so writes, snapshots and takeovers need no care. The copy is not paced by guests' latency. It goes at the cleaner's priority.

**No stored cursor.** The copy leaves out what the oldest layer hides. A reset brings those blocks back into view, and merges replace that layer every night. A cursor in the record would need a rule for each.
Instead each pass copies what the maps show to be lacking, and the copy becomes the parent only of layers that a whole pass has looked at. A new manager walks the maps again, and copies nothing twice.

**Two traps that I found by reading.**

- A reset may return to a removed image, and only expects that layer's record. That is safe because the disk keeps the layer in use. After the change of parent it does not, and the cleaner could drop the layer under the reset.
  So the disk's and the snapshots' origins are cleared first.
- A removed image with one clone left was merged into that clone's layer, keys and all. Flatten would then find nothing to copy, and the image's tenant could never be erased. Packing a layer again in place would be a second protocol.
  Layers of two tenants are simply never merged.

**Who packs.** A host cannot be made to forget a key. So the work goes to a host that has the cluster's key, or else to the disk's owner, which has those keys already. For a detached disk in a cluster with no such host,
the manager does it. An owner that has been broken into could so put other bytes under that disk's older snapshots. It can reach no other disk that way, but for their clones.

In the simulator, operators start and cancel it at random, and it must have finished once the faults stop. 310 seeds found nothing. I did not measure its speed.
