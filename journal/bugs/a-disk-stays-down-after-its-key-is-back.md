# A disk stayed down after its key was back

**Found by.** A test on real processes, by a model, before any release.

**How it showed.** After `key restore`, health stayed `degraded`: a disk's logged writes lacked a copy, and nobody destaged them.

**Cause.** A host claimed the disk, failed to open it for want of the key, and never tried again. The simulated test had missed that, since it opened the disk before it looked at health.

**Fix.** The host tries again, as it does for an image that is stuck. It first waits for the key, or every disk of a site would commit a claim every 5 s.

**Test.** `tests/unit/host/missing_key_test.cc`: `IsNamedAndCostsNothingOfTheLogOrThePool`.
