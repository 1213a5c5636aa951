# Drives that were added by reload left the range of ports

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With 24 drives, one was taken out and another added. It listened on port 7500, outside the documented range.

**Cause.** A drive's number decides its ports, and was never freed.

**Fix.** A new drive takes the lowest number that no listed drive has.

**Test.** `Drives.ANewOneTakesThePortsOfOneThatHasLeft`.
