# The alert for a failed drive ended once the drive was started again

**Found by.** An independent test of the operator's tools, by a model, as a lead.

**How it showed.** After a reload or a restart, a drive that could not be opened had no metrics at all. `DeviceFailed` ended, and only the warning `NodeDown` was left.

**Cause.** The alert rested on what the drive's own log and pool report, and neither runs.

**Fix.** The managers know why such a drive is down, and say so in `millpond_cluster_node_failed`, which the alert now includes.

**Cost.** The alert has only the labels `job` and `node`. A drive that has never served has no row, so only `status` names it.

**Test.** `test_a_drive_that_cannot_start_again_is_failed_in_the_metrics`.
