# A VM with a token cannot migrate back while its old source runs, and gets the wrong advice

Open, with no test yet.

**Found by** an independent test of that day's fixes, by a model.

**How it showed.** The destination was refused, and told to start afresh with a new token. Quitting the old QEMU is enough.

**Cause.** The old source's entry is kept while its process lives, on purpose, and the refusal has one text for every lost hold.

**To try.** Name that process in the refusal.
