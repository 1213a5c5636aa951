# A local VM cannot migrate to a remote QEMU of the same host

Open. No data is at risk: the destination does not start, and the source goes on.

**Found by.** A lead from an independent test of the changes to holds, by a model. The test below confirmed it.

**Cause.** A host tells a destination from a second start only by a leave, and a leave moves a disk between two hosts. On one host, a remote client with a running QEMU's token is refused.

**Not tried.** Letting it in would undo [that refusal](a-tool-wipes-a-tokens-witness.md), and a leave within one host needs a second kind of visit.

**Tests.** `Tokens.ALocalVmShouldBecomeARemoteOneOfTheSameHost` is expected to fail. `ALocalVmBecomesARemoteOneThroughAnotherHost` shows what works.
