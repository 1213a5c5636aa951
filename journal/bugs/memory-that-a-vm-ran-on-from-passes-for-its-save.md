# Memory that a VM had run on from passed for its save

**Found by.** The manual admitted one way. Two independent tests of clients, by models, each found another.

**How it showed.** An old memory image was restored on later contents if the service had hung from the image until a save, or if the disk had been taken by force and given back. So was a complete save after which libvirtd had died and resumed the VM.

**Cause.** Every stamp of a stopped VM fitted unless somebody had voided it, and each voiding could be missed or forgotten.

**Fix.** No stamp fits but by [vouching](../vouching-for-saves.md).

**Tests.** `test_a_memory_image_that_the_service_missed_is_not_restored`, `test_a_memory_image_is_not_restored_after_a_stop_that_no_hook_saw`, `test_a_save_from_which_the_vm_ran_on_is_not_restored`, `VmOrders.OnlyTheStampThatIsVouchedForFitsEvenIfASnapshotCameFirst`.
