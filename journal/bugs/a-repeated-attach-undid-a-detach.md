# A repeated attach undid a detach

**Found by** an independent test of the API, by a model. [The fix for other calls](an-answered-call-ran-again.md) left it as known issue 86.

**How it showed.** An attach took effect and lost its manager. Another command detached the disk. The repeat attached it again.

**Cause.** Hosts make both commits, and leave no receipt. The disk's history shows an owner that came and went, but not on whose order.

**Fix.** Each of those commits has its command's entry for the audit log. A repeat that finds the disk changed, and not on its host, goes back through that history. If a detach follows a commit of its own, it gives the name that it made then, and changes nothing.
An attach for libvirt's hook may have had nothing to commit, so for that it is enough that the disk was as it wants before the detach.

**Not chosen.** A receipt in each attach: 9,000 more records in a storm, and a new right for hosts.

**What stays.** A disk that another has since attached to the same host again gets one more idle attachment.

**Cost.** Nothing for a first attempt, or for a repeat that finds the disk unchanged or where it belongs.

**Tests.** `Repeats.LeaveDetachedWhatAnotherHasDetachedSince`, whose stand-ins for hosts now put an order's era and entry in their commits as hosts do, and `RepeatedAttach.GivesItsFirstNameAndUndoesNoDetach` with real ones.
