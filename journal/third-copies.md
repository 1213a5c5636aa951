# A third copy of images

## The problem

An image is spread over all groups, and every clone reads it. A model's runs of the whole site lost two nodes of different racks: 2.5% of the desktops lost writes of their own, the image
lost 5 of 2,048 MiB, and `check` named every desktop. That does not shrink as a site grows.

## Options

Only the last was built. The others were weighed on paper.

| Option | For | Against |
|---|---|---|
| `copies = 3` | It exists | Half as much again of every desktop's writes, in logs, links and pools |
| A partial member: each group gets a node that holds only its images' segments | Nothing is rewritten, so hosts' caches stay good, and each byte moves once, from node to node | A second kind of member, whose "I lack it" proves nothing. Readers, scrub, `check`, leaving, listing and the rebuild of orphans would each need a case for it |
| Copy a segment under its own name to a group of three | Caches stay good | A name would no longer be written once. The cleaner judges by name, so it would keep the old copy, or a late deletion would hit the new |
| Write all that may become an image to groups of three | No rewrite | Every disk that is no clone pays, and images from before the upgrade still need another way |
| **Groups for images, into which the cleaner rewrites** | One flag. A group of three is what `copies = 3` already has, so nodes and readers did not change at all | The image passes through a manager once, and hosts fetch its boot set again |

## What was built (3898392)

Two loops, each of which works out all that it needs afresh:

- The cleaner moves the segments of images' layers into groups `for_images`, and any others out (`ImageLayout`).
- Repair gives those groups a third member, or takes it away (`third_copies.cc`). Adding is a move with nobody leaving. Taking away is one commit.

That split is why room can be given back at once. Had the third copy been given up by rewriting, it would have needed room just when there is none.

| Rule | Why |
|---|---|
| A member is dropped only while two others serve and are verified | It may otherwise be the only whole one. As with any leaver, it first hands over what they lack |
| A pool is not called full while a third member is left | A host refuses writes after 3 s, and a round of repair and a node's deletion can take longer. So guests wait |
| Made with a fifth of the pool to spare, given up under a tenth | So that they do not come and go |
| All or none | An image lies in all its groups, so third copies of some protect little |
| None is copied while a second copy is missing, and one under way is given up | Second copies come first |
| Nothing is rewritten until guests have been quiet for `repair_delay` | A snapshot becomes an image when its clones are attached: at the start of a storm. The cleaner's own "idle" would not do, since a storm's first minutes stay in the logs |

`tests/rules/breaks/racks.toml` breaks these, apart from the two about thresholds, of which it breaks only the tenth. Each break failed its test.

## Measured

`bench/two_nodes_lost.py`: 8 nodes in 4 racks, 32 clones, an image of 512 MiB. The two nodes that hold the first desktop's writes are killed and removed. One run each, on a shared machine.

| | 0.6.0 | Written by 0.6.0, then upgraded |
|---|---|---|
| Third copy | None | After 10.9 s, of which 3 s is the wait for quiet |
| MiB of the image lost | 16 | 0 |
| Desktops that lost their own writes | 4 | 2 |
| Desktops that `check` names | 32 | 2 |

Not measured: what a third source gains a storm's reads, and what the slow rewrite costs a site that is never quiet.

## Wrong guesses

- A fifth of each pool's capacity was at first counted from repair's limit. But hosts keep margins below that, which are 15% of a pool of 64 MiB. Ample room now starts where guests are refused.
- The simulator needed no new fault. It already warms snapshots, and 93 of 400 seeds move an image in.
