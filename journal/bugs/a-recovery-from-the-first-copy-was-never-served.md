# Metadata that was recovered from the very first copy was never served

**Found by.** The simulator, in seed 13001278 of 0594c287.

**How it showed.** A cluster that was half a second old lost its power and etcd. `metadata recover` filled etcd, and the managers then waited for ever to hear from nodes that were all up.

**Cause.** The record that says that the nodes keep a copy is committed after the first copy is made, so that copy lacks it. Without it, a manager that starts asks the nodes for the notes of 0.8.4, which the nodes of so new a cluster had apparently yet to write.

**Fix.** A recovery from the nodes' copy adds that record.

**Test.** `LostMetadata.IsServedThoughTheCopyLacksTheRecordThatItWasMade`, and the break `recovery-records-the-copy`. It looks for the record itself: an older cluster is served without it, so a first version passed when broken.
