# One bad sector freed an overflow's last copies

**Found by** reading [stuck-logs.md](../stuck-logs.md), which chose to free such a batch.

**How it showed.** With the first block of each of 24 batches unreadable or rotten, a start erased them all. After the loss of the other logs, acknowledged writes were gone.

**Cause.** That block has the only table of the batch's records, and a batch without records counted as released.

**Fix.** The block is repeated at the batch's end, and serves for the table and for the data that it holds. If neither can be read, the batch stays, and is tried again every 10 s or so.
It is erased once no disk has an epoch that needs an earlier boot of the node, and not while deletion is stopped.
Keeping alone would not have done: without a table the records are of no use.

**What failed.** At first each try waited for the metadata. That is down in just the case which fills logs, so no try was made.

**Cost.** 4 KiB in each batch of up to 72 records. 0.9.0 never reads that block, and its own batches have only the second remedy.

**Tests.** `FullStuckLogs.KeepThoseRecordsThoughTheirTablesAreBadForGood`, `KeepBatchesThatCannotBeReadUntilTheyCan` and `EraseBatchesThatNeverCanOnceDisksDestage`.
