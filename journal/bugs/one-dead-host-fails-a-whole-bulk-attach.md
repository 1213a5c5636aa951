# One dead host fails a whole bulk attach

**Found by.** An independent test of tenants, by a model. Two hosts died, and the portal sent 19 disks to a sound host and one to the second dead one. Three tries got 503 in about 50 s, and the 19 gathered 14 attachments each.

**Cause.** A name that is `unavailable` fails its whole command, so that the client tries another manager. That is right for etcd, or for a manager that is cut off. It was also done for a host that no manager could reach.

**Fix.** `LostHosts` makes that the name's own error, if the host's logs call it silent and some other name needs no such host.

| Option | |
|---|---|
| Each name's error, whenever this manager does not hear its host | Not taken: a manager that is cut off would refuse what another could do, and the key would store that answer |
| Each name's error, even if all names share it | Not taken: a command for one host would no longer wait out its restart |
| Keep the usual 3 s of patience for the name | Not taken: a rack's other desktops would all wait for it |
| **At once, on the logs' word** | Kept |

An order that went unanswered can still be read by a host that was only paused. The client used to end the era, as it repeated the command. Now the manager does, before it answers.
A command for several disks also waits for a verdict on their new hosts, as it does for the old. So a rack's call sends no order to a host that died with it.

**Cost.** A host that restarts for longer than 1.5 s fails its names of a mixed call, which used to wait for it. A call that takes several disks from their hosts asks each new host one question more.

**Tests.** `AttachAfterALoss.FailsOnlyTheNameWhoseHostIsLostToo`, `ACommandForSeveralHosts`, and `test_a_dead_host_fails_only_its_own_item_of_a_bulk_attach`.
