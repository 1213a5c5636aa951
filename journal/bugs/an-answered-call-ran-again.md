# An answered call ran again, and undid a later one

**Found by** an independent test of the API, by a model.

**How it showed.** A manager paused for 2 s. The portal repeated its call at another, and then made the opposite change. The first attempt woke and ran: in 6 of 93, 27 of 144 and 16 of 143 repeats. Attempts that ran together also left a lasting 404 for a half-done erasure, and `over_quota` for a clone that existed.

**Cause.** Attempts shared an intent, and nothing fenced one from another. Only commands that create things knew their own work.

**Fix.** A key has a turn: see `protocol/admin/keyed_attempt.h`. The commit that takes it ends the era of the call's intent, which fences hosts' commits too. No answer goes out before it is stored. A repeat also leaves alone what a third party changed after the first attempt's commit (`manager/commands/repeats.h`), and so does a command's own second attempt. A removal that a host answers with "removed" has lost a race, and reads again.

**Options.**

- A compare of the key's record in each of the manager's commits. Hosts' commits carry only an era.
- The attempt's name in the key's own record. 0.9.0 takes that record's revision for the call's beginning, so the turn is a second record, which only a repeat writes.
- Every repeat takes the turn at once. Then a client that repeats each second lets no call of five seconds end. So the first does, and each later one waits twice as long as the last, from 1 s.
- A receipt for each disk that a call changes. That is 10,000 records for an hour after one bulk call. A repeat reads the disk's history instead.
- Storing no refusal whose outcome is unknown. The client would go on, and a late attempt could still run. Such a refusal is stored.

**Cost.** A keyed call makes one more read. A takeover cuts short the commands of one calendar in 128, which their clients send again. Until every manager is upgraded, an attempt that 0.9.0 serves is not fenced.

**What remains.** An attach whose first attempt got no answer attaches again when it is repeated, though a third party has detached the disk meanwhile. That was [mended later](a-repeated-attach-undid-a-detach.md).

**Tests.** `Repeats.NeverUndoALaterCall` pauses the first attempt at a seeded moment, for nine kinds of call. `Repeats.LetALongCallEndThoughTheyKeepComing`.
