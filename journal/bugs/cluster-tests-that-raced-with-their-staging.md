# Four tests of real clusters raced with their own staging

**Found by** one run of `tests/cluster` on a busy machine. The causes are from the logs and from reading. No assertion was changed.

| Test | Cause | Now |
|---|---|---|
| `test_a_node_makes_no_log_where_a_mount_would_hide_it` | The volume was still busy just after its node was killed | It waits for the unmounting |
| `test_a_drive_that_hangs_holds_up_no_reload_or_start`, which passed where it should fail | FUSE keeps a file's attributes for a second, so the node's look did not hang | It waits until a look hangs |
| `test_flipped_bytes_are_never_read_and_check_mends_them` | It damaged only the file's first run of data, which spare space has made short | It damages each mebibyte that holds data |
| `test_logs_are_quiet_while_all_is_well` | A new cluster's second round of groups changed a host's logs 0.4 s after the test had seen the groups | It waits for a quiet second before its three |

The last two have changed again since. [A reviewer has checked](../changed-tests-checked.md#later-changes) both forms.

Seed 805 of the simulator also failed through its staging: see [a-simulated-fault-took-both-copies.md](a-simulated-fault-took-both-copies.md).
