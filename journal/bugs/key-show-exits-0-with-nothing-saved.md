# `key show` exited 0 with no key saved

**Found by.** Three independent tests, by models.

**How it showed.** `key show > recovery.key` on a full file system left an empty file, and said nothing.

**Cause.** It flushed by itself and dropped the error. A failed flush empties the buffer, so the check at the program's exit had nothing left to fail on.

**Fix.** That one check now also asks whether any write has ever failed. So it covers `top` and `bench storm`, which had the same mistake, and `--help` and `--version`, which went round it.
`key show` also syncs its output before it tells the managers that the key was shown.

**Test.** `test_a_change_whose_result_cannot_be_printed_is_no_refusal`.
