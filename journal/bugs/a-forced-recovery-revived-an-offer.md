# A forced recovery brought back a withdrawn offer

**Found by.** An independent test of the metadata, by a model, on real processes.

**How it showed.** After every step of the manual, another tenant cloned an image whose offer had been withdrawn, and read it.

**Cause.** `Contents::end_access` ended tokens, credentials and hosts' rights, but not offers.

**Fix.** It ends offers too, and the command says so. Operators must make them again. Clones that exist are not touched.

**Test.** `ChangedHolders.AForcedRecoveryEndsEveryOffer`.
