# Closed layers and the budget keep the bounds on garbage

Two changes made the cleaner fit a large pool: most layers are *closed*, with only their totals in memory, and an idle pool copies only out of a budget.
Both were built while garbage was counted in blocks. [It is weighed in bytes](bugs/the-cleaner-counts-blocks-and-not-bytes.md) now, so each had to be checked.

## Closed layers

`UnevenBlocks` was run with room for six segments. Four of its seven cases failed: a busy pool held 4.3 MB where the bound is 3.1.
A closed layer took its dead blocks to be of average size, and a layer was closed again in the very round that had weighed it.

| Option | |
|---|---|
| Never close a layer | 5,422 MiB for a manager of 50 million segments, against 348 |
| Count every dead block at full size | Trims of small blocks would look like a shortage, and set off copying elsewhere |
| **Remember the weighed garbage, and count later deaths at full size only as a doubt** | Chosen. A doubt earns a visit, and never a copy. It takes 24 more bytes a layer |

A layer also stays open for the round after its scan. All seven cases pass.

## The budget

It saves much copying, 0.9 bytes for each one written against 5.2, but leaves garbage of half the live data. That matters only where room does.
So it holds while more is free than stored, and beyond that an idle pool is cleaned to an eighth, as before. A setting was rejected: no operator could choose better than the fill does.
Garbage over half of a manager's own live data needs no budget either, since the other managers cannot see it.

## Two keys

After `key replace`, three newer paths knew only one key. Flattening packed under the retired one, nodes' copying mixed both in a segment, and a disk's layers from before and after never merged.
A flattening now lists the current key in the commit that takes its term, so a rekeying that strikes the key meanwhile makes that step fail. Rekeying and copying share one `repack`, which unpacks twice.
`SecondKey.*` has a case for each.
