# A repeated `clone --count` that is refused leaves the earlier command's clones

**Found by** an independent test of that day's fixes, by a model.

**How it showed.** A second `clone --count 20000` took over an interrupted one, and met a name that had just been taken. It exited 1, and over 10,000 clones stayed.

**Cause.** [An earlier fix](a-repeated-clone-command-skips-clones-that-were-removed.md) gives the batch new receipts and forgets the old, which the undoing
needs. I had taken that for a small cost, but the first command is displaced too, so nobody takes its clones back. The fix stays, since exiting 0 with clones missing was worse.

**Fix.** The batch's record keeps the ids of the commands that it took over from, and a refusal undoes the receipts of all of them.

**Limit.** Receipts last one to two hours. The clones of a command that was cut short before that are ordinary disks, and a repeat is refused at once for their names.

**Test.** `Making.ARefusedRepeatTakesBackTheClonesOfTheCommandThatItTookOver`.
