# `status` said `ok` for seconds after a host was cut from a node

**Found by.** A recorded limit, which an independent test by a model turned into a script.

**How it showed.** With one of three nodes out of the only host's reach, no node was to spare, but `status` said `ok` for about 4 s.

**Cause.** A host calls a node unreachable only after 2.5 s and two failed calls, and said nothing before that.

**Fix.** A host reports an answer as overdue once it has missed one round of calls. `status` then waits, for up to 4 s, until that answer comes or is given up.

**Cost.** `status` takes up to 4 s just after a cut, or while a link is very slow. Otherwise none.

**Test.** `tests/unit/host/health_test.cc`: `IsNotOkASecondAfterAHostIsCutFromANode`.

**What is left.** This narrows the gap, and does not close it. `ok` can still trail a cut by 0.8 s, and a frozen drive by 6 s. Hosts that rest their heartbeats, in a
large cluster, do not report an overdue answer at once. Closing it means resting `ok` only on calls and drive writes that began after the question, which would slow every `status`.
