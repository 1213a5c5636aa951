# A small host peaks higher with tcmalloc

**Open:** part of known issue 22. It has no test.

**Found by** an independent test, by a model, with one run of each.

| The peak, MiB | glibc | tcmalloc | The docs had said |
|---|---|---|---|
| `memory = 64M` | 101 | 120 | About 90 |
| `memory = 256M` | 262 | 272 | About 282 |

**Cause.** Not traced. [tcmalloc](../allocator.md#what-it-costs) rounds sizes up, and each thread keeps some freed memory.

No fix was tried. The docs now give the figure for 64M.
