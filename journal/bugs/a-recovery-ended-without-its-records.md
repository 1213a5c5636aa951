# A recovery ended without the records that it had put

**Found by.** The simulator, in seed 358 of b480ea28. **It lost disks' records**, and called that a recovery.

**How it showed.** etcd was put back while `metadata recover` filled it, to a folder from just after that recovery had begun. The command reported two disks, and a VM was then told that it had no attachment.

**Cause.** Each of the recovery's commits compares only the recovery's own record, which the old folder had too. So the batches before the fault vanished, and the last commit went through.

| Option | |
|---|---|
| Require rising revisions | Not enough. Six commits are in flight, and may share revisions |
| Rewrite the recovery's record with each batch | Not built. Batches would go one at a time |
| **Rewrite it once after the batches, and then read everything back** | Kept. The scan shows an earlier fault, and the last commit's comparison a later one |

A recovery thus reads all of etcd once more. That time was not measured. The fix gave the seed another course, so the proof is the test.

**Test.** `LostMetadata.IsNotCalledRecoveredIfEtcdIsPutBackWhileItIsFilled`, and the break `recovery-checks-its-filling`.
