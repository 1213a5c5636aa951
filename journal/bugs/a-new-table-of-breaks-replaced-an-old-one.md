# A new table of breaks replaced an old one

**Found by** an independent review of the fixes to last copies, by a model.

**How it showed.** `tests/rules/breaks/last-copies.toml` went from 16 entries to 3 in 47b9b399. No test failed, since the check looks only at the entries that are there.
So `break-rules` no longer tried 16 rules, among them those that keep the last copy of a block.

**Cause.** Three new entries were written over a file of the same name.

**Fix.** The 16 are back, unchanged, beside the three. Comparing all tables with those of 0.9.0 showed two more that had gone, both on purpose.

**Test.** `rules_apply` finds each entry's text and test. The 16 breaks themselves were not run again.
