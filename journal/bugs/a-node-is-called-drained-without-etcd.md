# While etcd was down, `node ls` called a node drained whose log held writes

**Found by.** An independent test of operators' commands, by a model.

**How it showed.** A draining node's log held a dead host's writes. With etcd stopped it showed as drained, which is the word to
pull a drive.

**Cause.** The count of disks in a log is unknown then, and came as zero.

**Fix.** No node is called drained while the disks are unknown, and `log_disks` is null in JSON and absent from the metrics.

**Cost.** None.

**Test.** `tests/cluster/test_node_commands.py`: `test_no_node_is_called_drained_while_etcd_is_down`.
