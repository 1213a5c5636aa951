# Lead: a fetch that fails on every log for a moment declares a loss

**Found by.** A reading of `fetch_data`, by a model.

**Outcome.** Not a bug. A log that cannot read a record fails the whole fetch (`Fetcher::fetch`), the host counts that node as unreachable, and it declares a loss only if
every such node has been removed. With every log's reads failing for 2 s, the guest's read waited and then succeeded.

**Not covered.** A drive that gives wrong bytes once, with no error. The log takes that record for damaged.

**Test.** `HostBuffers.AWriteThatNoLogCanReadBackForAMomentIsNotCalledLost`, which passed with no change.
