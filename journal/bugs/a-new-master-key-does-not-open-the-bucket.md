# A new master key did not open the bucket

**Found by** an independent test of backups, by a model.

**How it showed.** After `key replace`, only the former key opened the bucket until the next backup, and the API listed no points.

**Cause.** Only a backup stored keys there.

**Fix.** A manager stores them within seconds of the replacement, and tries until it has.

**What remains.** Keys that the cluster took from another site stay wrapped by the former key alone.

**Test.** `test_a_new_master_key_opens_the_bucket_before_the_next_backup`.
