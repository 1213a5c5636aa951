# A clock that went back expired the newest points

An independent test of backups, by a model, found it. The manager that ran a schedule lost two hours. Another removed each new point as soon as it was whole.

**Cause.** Expiry ordered points by the times in their names, and went by its own clock.

**Fix.** The highest `last` numbers always stay, and the highest point's time stands for the present, as it does for snapshots. Points from before the jump stay until the clock has passed them.

**Test.** `RandomSites.*`, whose clocks jump both ways.
