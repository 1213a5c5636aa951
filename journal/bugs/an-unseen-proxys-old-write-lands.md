# An old write lands through a proxy that the host cannot see

Found by an independent test of the reworked holds, by a model. With the host in a container, a dead tunnel's write
landed on a newer one.

**Cause.** A proxy was known by its program's name, and an unseen process has none.

**Fix.** A token on the unix socket whose program is unknown has one connection, as behind a proxy. Its hanging up still
lets go, or every killed VM on such a host would need force.

**Cost.** No multi-conn for such clients.

**Test.** Tokens.AProcessThatCannotBeSeenMayBeATunnel, in tests/unit/host.
