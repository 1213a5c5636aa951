# One tenant's quota stopped another tenant's scheduled snapshots

**Found by.** An independent test of [the fix that widened it to tokens](a-schedule-tears-a-vm.md), by a model.

**How it showed.** Two tenants' VMs were behind one proxy. One disk had as many snapshots as it may, and the schedule took neither.

**Cause.** All the disks of a process that hides its VMs were one group, which is taken whole or not at all.

**Fix.** Such a process has a group for each tenant. Within a tenant the fault remains, as known issue 158: nothing shows which disks are one VM's, and taking the rest without the one that fails could tear a VM.

**Cost.** A hidden VM with disks of two tenants has an instant for each.

**Tests.** `ScheduledHiddenVms` in `tests/unit/host/whole_vms_test.cc`.
