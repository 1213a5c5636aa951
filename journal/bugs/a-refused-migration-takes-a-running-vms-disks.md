# A refused migration or restore took a running VM's disks

**Found by.** An independent test of clients and connectors, by a model.

**How it showed.** While a VM's host was down for seconds, a migration or an old save was refused, rightly. The running VM had lost its disks for good.

**Cause.** The hook's order ended a silent host's attachments, for each disk by itself, before another disk or the hook `started` refused the VM.

**Fix.** The order checks a copy of the record, and commits only an idle attachment. QEMU's opening takes the disk, and checks the stamp again, since the old VM can write in between.
A start that is refused as a migration, and may be a boot, goes on only if no disk is another's.

**Rejected.** Dropping that second try: a boot after an offline migration would fail once.

**Tests.** `VmOrders.AStartThatIsGivenUpTakesNoDiskFromASilentHostsVm`, `ASaveIsCheckedAgainAsItsVmOpensTheDisk`.
