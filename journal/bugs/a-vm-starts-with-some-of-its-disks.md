# A VM starts with only some of its disks

**Symptom.** `disk attach a b --qemu` printed the arguments for `a` when `b` was refused, and so did `disk migrate`. In the documented `qemu-system-x86_64 $(millpond …)` the status is lost, so a VM would boot with
a disk missing, and the later ones in its place. Attachments made that more likely, since a disk that is in use on the same host is now refused here.

**Fix.** With `--qemu`, the text is for all the disks or none. `--json` still lists those that succeeded.

**Test.** `test_qemu_gets_all_of_its_disks_or_none`, in `tests/cluster/test_attachments.py`. Found by a model.
