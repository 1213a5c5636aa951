# During an upgrade, a repeated call was refused for good

**Found by** an independent test of the fix for repeated calls, by a model.

**How it showed.** One of three managers ran 0.9.0, and they paused in turn. 2 of 1,203 keyed calls got a 409, "a repeat of the call is carrying it out", which was stored as their answer. With all three upgraded, none of 1,202 did.

**Cause.** Each step of an attempt goes to whichever manager answers first, and 0.9.0 knows no turns.

- A repeat that began there got no turn. A newer manager then said that the turn was another's, and the repeat stored that as the answer.
- An attempt that had lost its turn gave its refusal to 0.9.0, which stored it while the repeat was at work.

**Fix.** Only an answer stops a repeat that got no turn. An attempt that knows that it is overtaken stores nothing.

**Not chosen.** The second change alone. A repeat with no turn would then wait 10 s for an answer that nobody is to give.

**Cost.** None once the upgrade is complete. Until then, a repeat that begins at 0.9.0 runs beside other attempts, as in that release.

**Tests.** `RepeatsInAnUpgrade.*`.
