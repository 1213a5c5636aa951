# `accept-loss` lapsed while its operator was still waiting

**Found by** an independent test of that day's fixes, by a model, as a lead: a slow node might make it lapse every time. It came from
[the fix for interrupted commands](an-interrupted-accept-loss-takes-effect-later.md), and was never released.

**How it showed.** With one log out of the host's reach for 8 s, the command waited, and then failed with the advice to run `accept-loss`.

**Not shown.** That it always lapses. A log whose writes take 6 s answers a survey at once, and reads of 2 s kept a short tail within the limit. By reading, a tail
that takes over 20 s to read would do it: each order then waits behind the host's own next look at the loss.

**Cause.** The host took 5 s of waiting to mean that the operator had gone.

**Fix.** While the client keeps saying that it is there, the manager renews the order every second. It lapses 5 s after the last renewal. A renewal that comes later
revives nothing, since the network may have held it back.

**Cost.** One new method, which an older host refuses and has no need of. Orders of a client of 0.3.0 or earlier are not renewed.

**Test.** `Checking.ALossIsAcceptedThoughALogIsLongOutOfTheHostsReach`.

**Rejected.** Sending the order again after a lapse: it begins another takeover, which waits as long.
