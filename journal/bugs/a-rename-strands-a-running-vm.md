# A rename left a running VM unable to reconnect

**Found by.** The project's own list of known limits. An independent test, by a model, showed it on real processes.

**How it showed.** The rename succeeded, and at the host's next restart the VM was told that no such disk exists.

**Cause.** NBD opens by name.

**Fix.** `disk rename` refuses a disk that is held, and names the client.

**Cost.** See [the other bug](a-renamed-disk-takes-another-drives-place.md) that this closes.

**Test.** `tests/unit/host/holds_test.cc`: every test that calls `expect_held`; `tests/cluster/test_remote_clients.py`:
`test_a_remote_clients_disk_keeps_its_name`.

**Rejected.** Serving the old name to the old client: a VM with two disks makes the name ambiguous.
