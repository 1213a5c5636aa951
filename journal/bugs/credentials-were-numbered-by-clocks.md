# Credentials were numbered by clocks

**Found by.** Two independent tests, of the metadata and of an aged cluster, by models, on real processes.

**How it showed.** An invitation from a machine whose clock was ten minutes ahead outlasted `host revoke --force`. And after a revocation or a forced recovery by a clock that was ahead, every new credential was refused.

**Cause.** A serial was the inviter's time, and a revocation reached to the latest of two other clocks.

**Fix.** `invite` reads the cluster's record through a manager, and takes one more than the highest revocation. A revocation reaches to that same number. Numbers begin at 2^62, past every clock, and move on with each recovery's leap.

| Option | |
|---|---|
| A counter for each name, which `invite` raises | A commit for each invitation, and a forced recovery takes it back |
| Refuse to invite without a manager | A cluster's first machines are invited before one runs, and so is a lost one of two |

**What it costs.** With no manager, `invite` waits up to 4 s, and then takes the time, or its own host's serial if that is higher. Every later revocation covers that. An earlier one may too, and the command says so.
Until level 8 revocations still go by clocks, since `invite` of 0.9.0 does. A forced recovery never does.

**Test.** `Serials.AreRevokedAndGivenAgainWhateverTheClocksSay`.
