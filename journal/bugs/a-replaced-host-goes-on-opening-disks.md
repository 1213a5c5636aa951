# A host whose name was taken during a pause goes on opening disks

**Found by** an independent test of the control plane, by a model.

**How it showed.** A second machine with the same name got in while the first was paused. The first went on serving new clients, whose
disks the second then took as its predecessor's.

**Cause.** A manager told a host that it was unlisted only if nobody had its name. It did not compare sessions.

**Fix.** It compares sessions. The host then tries to register again, as one that was removed does. If the other is up, that is refused
with the same words as at a start, and the host stops. A disk that it opens in the quarter second before that fails over as from any dead host.

**Test.** `Witnesses.AHostThatWasReplacedDuringAPauseStops`.
