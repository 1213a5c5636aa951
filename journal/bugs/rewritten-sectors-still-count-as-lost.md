# Lost sectors still counted as lost after the guest had written them again

**Found by.** An independent test of upgrades, by a model.

**How it showed.** A block was stored with seven lost sectors, and the guest then wrote those seven. Every byte read right, but
`check` and health went on saying "has lost data".

**Cause.** An ordinary read refuses such a block, and destage leaves whatever it cannot read under a patch. So the block stayed in
the map.

**Fix.** Destage reads it again with its tag, and merges it (`read_with_losses`).

**Cost.** One more read, after a refusal. If a block that is damaged in every copy is among the same 256, all stay under patches, and
the alarm lasts until a later write to the block.

**Test.** `AbsentPatches.ThatAreLostLeaveNoFaultOnceEverySectorIsWritten`.

**A clone** keeps such sectors in a patch over its image's block, and was still named, since the audit did not look at patches. It now reads the
patch that each reader has over a partly lost block, and names the reader only if a lost sector shows through. That costs a walk of the
descendants for each such block. Test: `Checking.ACloneThatHasRewrittenItsImagesLostSectorsIsNotNamed`.
