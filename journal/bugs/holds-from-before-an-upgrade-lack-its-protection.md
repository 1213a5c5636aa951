# Holds that 0.4.0 recorded lack the newer protection

Open, with no test yet.

**Found by** an independent test of the last fixes to tokens, by a model.

**How it showed.** After an upgrade, `nbdinfo` with an idle remote VM's token freed its disk, if a killed `nbdcopy` had first made the hold. And a QEMU with another process name was never
recorded as its token's owner, so a second VM with that token wrote beside it.

**Cause.** What 0.5.0 knows of a token's clients is recorded when a hold is made. An older hold does not gain it until its VM is restarted.

**To try.** Fill those fields in when such a hold's client reconnects.
