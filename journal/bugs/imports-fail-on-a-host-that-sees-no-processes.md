# Imports fail on a host that cannot see processes

Found by an independent test of the reworked holds, by a model. With the host in a container, `disk import` and
`import-diff` were refused at the handshake.

**Cause.** Such a host had begun to ask every client for a token, and imports open their temporary disk by its plain
name.

**Fix.** An import's temporary disk needs no token. Giving it one was rejected, since that hold would outlive an import
that is killed.

**Cost.** The host knows such a disk by its flag and by the name `importing-`.

**Test.** Tokens.AnImportNeedsNoneThoughItsProcessCannotBeSeen, in tests/unit/host.
