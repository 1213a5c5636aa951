# A host read freed memory when a tool came with the token of a writing tool

**Found by** the sanitized build in CI, on work that had not been released. Twelve of the host's sixteen shards stopped.

**Cause.** `Holds::greet` took a reference to the newcomer's client, and then called `tell_from_tool`, which may replace the whole record that holds it.
The plain build passed every test, since the freed bytes were still there.

**Fix.** The reference is taken after the call. The other caller of such a function, `Exports::opens_from_memory`, already did so.

**What went wrong in the work.** The change was tested only in the plain build. A change to a coroutine of the host needs the sanitized one before it is shared.

**Tests.** The tests of `Tokens` in which two tools share a token, under `make sanitize`.
