# Later trial writes held up a write that had finished

**Found by.** `Scattered.ABusyNodeSettlesBeforeItStops`, whose first seed took 10.6 s of its 10 once the nodes' copy of the metadata had changed.

**Cause.** A write or sync does not return while a trial write is under way, since the trial may have taken its error. It waited until there was none at all. On a slow drive notes and probes overlap, so it could wait for several that began after it had ended. The pool wrote nothing for 2 s.

**A wrong guess.** That settling waited behind destage. Giving it destage's rank during a stop changed nothing.

**Fix.** It waits only for the trials that began before it ended.

**Test.** That one, unchanged.
