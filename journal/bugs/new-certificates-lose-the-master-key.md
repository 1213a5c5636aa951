# Replacing a certificate lost the master key

**Found by.** A review of the keys, and one of the design, by a model. The manual had a warning.

**How it showed.** An upgraded or hand-written cluster derived its master key from `certs/client.key`, or from `cluster.key`. Once that file was replaced, or the `[etcd]` tables were added or removed, no disk could be read.
A key from `cluster.key` could also be had from any node's machine.

**Fix.** A manager's start writes the derived key to `master.key`. The package's unit does that as root, with `key pin`, so that the manager still cannot write to `/etc`. That also covers a configuration which is written after the package was installed.

No new keystore is made from a key that `cluster.key` gives. That is judged by the key's value, so pinning does not hide it. An existing keystore still opens, and `status` warns of it.

**Cost.** A cluster on the operator's own etcd must be given a master key before it encrypts.

**What that bred.** An independent test found two faults. The wait for a master key made health `unavailable`, which stalled the manual's upgrade: before encryption has begun it is now a warning.
And a manager that was once run as root left a file that the service could not read: `key pin` now gives it to the owner of `cluster.key` at each start.

**Later.** Such a master key [can be replaced](a-nodes-files-give-the-master-key.md).

**Tests.** `tests/cluster/test_keys.py`: `test_a_derived_master_key_outlasts_its_source` and `test_no_keystore_is_made_from_the_key_that_every_machine_has`. Each failed with its fix taken out. The unit was not run under systemd.
