# `node away` needed the managers' clocks to agree

**Found by.** An independent test of bugs that other storage systems have had, by a model.

**How it showed.** With one manager's clock two hours ahead, `node away --for 5s` kept data on one copy for two hours. With it behind, a node that was away for an hour was rebuilt in 7 s.

**Cause.** One manager stored the end as a date, and another compared that with its own clock.

**Fix.** The record holds the seconds that are left. The manager that leads repair counts them down by its monotonic clock, and stores the count at each whole minute. Everything else only asks whether it is zero.
A record from an older manager gets its count from the date, once.

**Missed at first.** An older manager sets a new date and leaves an earlier count of zero, so its `node away` was ignored. I had seen that, and judged that it only made a rebuild early. An independent test, by a model,
showed that it also let a second failure domain be taken out. The count now names the date that it is for.

**Cost.** One commit a minute for each node that is away. If every manager restarts, the time grows by their outage and up to a minute.

**Not chosen.** Storing only the length, for each manager to time from when it first saw it. Every restart of the managers would then have begun the time again, and maintenance is when they restart.

**Tests.** `TimeAway.*`. Two of them were expected failures before.
