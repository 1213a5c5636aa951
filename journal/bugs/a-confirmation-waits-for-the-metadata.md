# A migration's confirmation waits for the metadata

**Symptom.** The managers were frozen for 14 s, just after `virsh migrate` had finished. A guest whose disk had no error policy got an I/O error at its next write. The XML for libvirt 9.2 has none.

**Cause.** A destination's write waits 10 s to be confirmed, and then gets EPERM. The host passed the confirmation on to the connection only after it had read the disk's record and moved the disk. So
those 10 s were also a limit on the move, which any outage or a long destage exceeds.

**Fix.** The host first confirms all connections of the VM's process, from memory. The write then waits for the move, as it does with plain QEMU.

**Test.** `VmOrders.AConfirmedWriteWaitsOutAnOutageOfTheMetadata`, which failed first. Found by a model.
