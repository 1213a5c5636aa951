# A repeated `clone --count` exits 0 without the clones that were tidied away

**Found by** an independent test of that day's fixes, by a model. Two fixes made it together.

**How it showed.** `clone --count 20000` was interrupted, and the clones that it had made were removed. The same command then printed all the names, and
made only the rest.

**Cause.** A new command took over the unfinished batch with its receipts, which exist so that an attempt of the *same* command revives no disk. And
since [commands now stop when their operator leaves](an-interrupted-command-takes-effect-long-afterwards.md), a Ctrl-C was enough to leave a batch unfinished.

**Fix.** A new command keeps the batch's intent, by which it knows the clones that remain, and starts its own receipts. A clone command also goes on
without its operator, as it did before: it harms nothing by being late.

**Cost.** A second command that was refused on the way took back only its own clones, until [a further fix](a-refused-repeat-of-clone-leaves-the-earlier-clones.md).

**Tests.** `Making.TheSameCommandMakesAgainTheClonesThatWereTidiedAway` and `Making.AllClonesAreMadeThoughTheOperatorLeaves`.
