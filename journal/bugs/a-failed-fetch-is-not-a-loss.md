# Lead: a fetch that fails on every log for a moment declares a loss

**Found by.** A reading of `fetch_data`, by a model.

**Outcome.** Not a bug. A log that cannot read a record fails the whole fetch (`Fetcher::fetch`), the host counts that node as unreachable, and it declares a loss only if
every such node has been removed. With every log's reads failing for 2 s, the guest's read waited and then succeeded.

**Test.** `HostBuffers.AWriteThatNoLogCanReadBackForAMomentIsNotCalledLost`, which passed with no change.

## Wrong bytes, once

This was a bug. A drive that gave wrong bytes once, with no error, made the log call the record lost. At a start it was worse: a misread last batch passed for a torn one, and was written over.

**Fix.** A record that fails its checksum is read again. A start reads its newest chunk again if anything in it looks bad, and otherwise the one block where the log seems to end.

**Tried.** Reading everything twice at a start was simpler, and took a small log's start from under 1 MiB to 1.16 MB, which a test forbids.

**Tests.** `DamageTest.ARecordThatIsMisreadOnceIsNotLost` and `NorIsOneWhoseBatchIsMisreadAtAStart` fail without it.
