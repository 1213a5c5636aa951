# A VM with a token cannot migrate back while its old source runs, and gets the wrong advice

**Found by** an independent test of that day's fixes, by a model.

**How it showed.** The destination was refused, and told to start afresh with a new token. Quitting the old QEMU is enough.

**Cause.** The old source's entry is kept while its process lives, on purpose, and the refusal had one text for every lost hold.

**Fix.** The refusal names that QEMU, and says to quit it. It stays a refusal: the entry is all that keeps the old QEMU out, and the new
hold would replace it.

**Test.** Tokens.AVmThatMigratesBackIsToldToQuitItsOldSource, in tests/unit/host.
