# The advice on a full pool led to a drive that gave no room

**Found by** an independent test of the operator's tools, by a model (known issue 124).

**How it showed.** Three equal machines were full, and one got a second drive. The capacity stayed at 247 MiB, and `status` still said only "or add a node".

**Cause.** What one domain gains alone is all kept back for its own rebuild. The advice knew only of room that no copy can use.

**Fix.** `status` tries it out: it grows the smallest domains of a copy of the view, one after another, until the limit that would follow gives guests room, and names those.
A table of cases would have had to repeat the rules of the limit. It is computed only when there is a warning.

**Its test passed once in CI, though it was expected to fail.** It looked for the word "domain". The doubled machine was exactly as large as the other two together, and a pool shrinks by 16 KiB as its copy
of the metadata grows. If only the other two had shrunk, the advice ended "outside failure domain node0". That was so in one run of eight. The first guess, that it depends on which warning comes first, was wrong: both give the same advice.

**Test.** `test_a_full_pool_says_which_domains_need_a_drive` compares the whole advice, follows it, and sees the warnings end.
