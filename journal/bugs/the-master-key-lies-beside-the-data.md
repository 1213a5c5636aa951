# The install left the master key beside the data, in silence

**Found by.** A model, on comparing the manual with its promises.

**How it showed.** By default `master.key` is in `/etc` and the pool in `/var/lib`, usually on one drive. Whoever takes that drive can read it, and `init` said only that disks are encrypted.

**Fix.** `init` and `join` say so, with the remedies. They look through partitions, LVM and RAID, but only a plain file system was tried.

**What is left.** The drive can still be read. A manager that starts unaided must find its key on its own machine, and with one drive and no TPM there is no other place: `systemd-creds` then keeps its secret in `/var/lib`.
To refuse would rule out every machine with one drive.

**Test.** `test_init_warns_if_the_master_key_is_on_the_drive_of_the_data`, which was expected to fail.
