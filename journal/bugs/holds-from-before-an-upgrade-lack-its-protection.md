# Holds that 0.4.0 recorded lack the newer protection

**Found by** an independent test of the last fixes to tokens, by a model.

**How it showed.** After an upgrade, a QEMU with another process name was never recorded as its token's owner, so a second VM with that token wrote beside it.
And `nbdinfo` with an idle remote VM's token freed its disk, if a killed `nbdcopy` had first made the hold.

**Cause.** What 0.5.0 knows of a token's clients is recorded when a hold is made.

**Fix.** A QEMU [becomes the witness](a-tool-wipes-a-tokens-witness.md) of a hold that has none, at its first write. `Tokens.OneThatAProxyLeftProtectsTheNextQemuThatWrites` has a hold of that shape.

**No fix** for the second case until the VM reconnects, which mends the record. Until then the record and the requests are those of
`Tokens.AToolLetsGoThoughAnEarlierOneWasInterrupted`, where the disk must be freed.

Since 0.7.0, a host older than 0.6.0 [is refused](../upgrade-floor.md), so no more such holds are made.
