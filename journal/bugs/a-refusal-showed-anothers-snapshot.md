# A refusal showed that another tenant's snapshot exists

**Found by** an independent test of the API, by a model.

**How it showed.** A clone of a private snapshot to a name that was taken gave 409, and of an absent one 404. A bad label, or a reset of a protected disk, told it too.

**Cause.** Absence was refused at once, and the want of an offer only after other checks.

**Fix.** `require_offered` follows the look-up at once. The commit still expects the offer.

**Cost.** Two reads for a clone of another tenant's image, and for each disk that is reset to a new one.

**Test.** `ReusedNames.NoRefusalTellsAnotherTenantsSnapshotFromOneThatIsAbsent`.
