# Keys that every user could read were accepted

**Found by.** Two independent tests, by models.

**How it showed.** `invite`, `metadata backup` and `millpond etcd` worked with keys of mode 0644. Nothing else reads a member's
key, so that one was never reported. `metadata backup F` also wrote over `F.part`, and took its mode.

**Cause.** They copied the files, or passed their paths to another program, and only our own reader checks the mode. etcdctl
writes to `F.part` first.

**Fix.** All three read the key through that reader first. A backup refuses if `F.part` exists.

**Cost.** A member of etcd whose key is open does not start until `chmod 600`.

**Test.** `tests/cluster/test_setup_inputs.py`: `test_a_key_that_others_can_read_is_refused` and
`test_a_backup_of_the_metadata_spares_a_file_of_its_unfinished_name`.
