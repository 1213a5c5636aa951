# A host that was cut off wrote plain text after the upgrade had ended

**Found by.** A [review of the keys](../keys-reviewed.md), by a model.

**How it showed.** A host lost the managers as the last machine was upgraded. Its open disks went on writing plain text, while `status` no longer spoke of an upgrade.

**Cause.** The upgrade counted as complete once keys could be had, whether or not hosts had them.

**Fix.** A host that takes a disk before encryption has begun says so in its claim, and unsays it once it has the key. Until then `status` says that the upgrade is not complete, and names the disk.

**Why those writes stay plain.** The host may have been cut off before any manager could make a key, so no earlier fetch covers it. With no key it can write plain or wait,
and open disks are promised to go on without managers. What it wrote is converted afterwards.

**Cost.** One commit for each open disk, as the upgrade ends.

**Test.** `ClusterLevel.TheUpgradeIsNotCompleteUntilEveryOpenDiskHasItsKey`, which failed on three seeds before.

**A disk that was opened afterwards.** A host went by its last view of the cluster, so it took a disk without a key though the keystore had been made. A model found that by reading, and staged it.
Until its view says that encryption has begun, a host now reads the cluster's record with each claim. `ClusterLevel.EncryptsADiskThatAHostTakesBeforeItHasHeardOfTheUpgrade` failed on three seeds before.

**Why the rest cannot be cured.** Take a host with an open disk, cut from the managers before any key exists. Only managers can give it one: nodes must hold none, and a key of its own would die with it, and take acknowledged writes along.
So it can only write plain, or stop the guest for as long as the cut lasts. `ADiskThatIsCutOffBeforeTheUpgradeEndsGetsItsKey` is expected to fail.
