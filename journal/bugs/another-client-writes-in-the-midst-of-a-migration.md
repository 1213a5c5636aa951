# Another client writes in the midst of a migration

Both were found by a model, by reading, and then staged in the simulated world.

**A tool.** It opens a disk beside an idle VM, which migrates. Once the source has exited the disk has no writer until the destination takes it, and the tool's write succeeded. The VM then ran on
with memory that did not fit. Now, while an attachment is next, only a client that may be its source becomes the writer: the same rule by which the destination waits for its source.
`VmOrders.NoToolWritesBetweenASourceAndItsDestination` failed first.

**A VM that had lost the disk.** A forced detach put it on the list of stopped VMs. Another VM started, had not written yet, and a failover moved the disk. The first VM's migration to the new owner passed
the check by that list, and would have taken the disk from the second. Now only the source itself migrates a disk that is in use. `VmOrders.NorFromAVmThatHasNotWrittenYet` failed first.
