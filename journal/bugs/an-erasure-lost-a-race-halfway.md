# An erasure lost a race halfway

**Found by.** An earlier independent test of tenants, by a model, which left it in the journal.

**How it showed.** Another tenant's clone or reset came between the survey and the removals. The erasure removed the tenant's disks, kept its key for the clone, and exited 3. The manual says that such a refusal changes nothing.

**Cause.** Nothing kept new clones away until the images were gone.

| Option | |
|---|---|
| Withdraw the offers, and survey again | A refusal would then have changed the offers |
| **Close the tenant, survey again, and open it if that refuses** | Kept. `tenant rm` already closes one. A commit that needs an offer now expects its maker's record too |

**Cost.** A second survey, and one more comparison in a clone of another tenant's image. An erasure that is interrupted leaves the tenant closed until it is repeated, as `tenant rm` does.

**Test.** `Lifecycle.AnErasureThatLosesARaceToACloneChangesNothing` moves the clone across the erasure in steps of 4 ms.
