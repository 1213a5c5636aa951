# A site's cleaner does not start before guests are slowed

Open: known issue 179.

**Found by** [the whole storm](../the-whole-storm.md), at 76b53ab6, with pools that were too small for it and a rack lost.

**How it showed.** The pool was 79% full at 520 s, 89% at 580 s and 91% at 600 s, and grew by 0.9 GiB a second. `status` counted 36 GiB of garbage for one copy, against 49 GiB free for two. Yet the total that had been cleaned stayed at 257 MiB from before 280 s to the end.
From about 583 s hosts waited for room, for up to 2.6 s a write. Desktops had half their rate within 20 s, and were up to 19 s behind when the storm ended. No request failed, and no byte was wrong.

**Cause.** Not traced. Each segment had about a seventh of garbage. The cleaner may have judged that too dear while hosts already rationed the room, or its rounds over half a million segments may not have got so far. The first run, at 75%, cleaned nothing either, as it should.

**Test.** None. It has not been staged at a smaller size.
